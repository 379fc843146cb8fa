# Comparing UUIDs, date-times and large integers

## Problem

JSON has no such types, and filters compared their text. Parquet import wrote UUIDs without hyphens and
Python with them, so a delete by UUID removed nothing. Of four timestamps in America/New_York, a delete of
those before noon UTC removed four instead of one. `Z` differed from `+00:00`, and `.5` from `.500`.
Integers beyond 64 bits were rounded, and matched their neighbors.

## Where to fix it

| Option | Outcome |
|---|---|
| One canonical text in import and Python | Misses JSON clients and every stored row |
| Normalize on write | Values no longer read back unchanged, and stored rows need a migration |
| Tagged values such as `{"$date": …}` | Existing rows and filters stay wrong |
| Recognize the text when comparing | Chosen |

Only the last was built. Two values of one kind compare by what they denote; any other pair compares as before.
That keeps date-only and prefix bounds working, at the price of an order that is not total across kinds.

Because deletes use it, the grammar errs toward text. A time without an offset is not assumed to be UTC.
Uppercase hexadecimal without hyphens can be a case-sensitive key, so it is no UUID. February 29 of 2026 is no
date. The grammar is written out and not taken from a library, since a log entry must keep its meaning when a
dependency changes. Version-1 entries are parsed without typed operands, and evaluation needs no version.

Version 1 stored a large integer as the nearest float. An integer operand therefore still equals that float,
but no other integer.

## The attribute index

A column needs one term for each row, so a value cannot be indexed both as text and as a time. With text terms,
an instant as a bound is uncertain by the spread of the stored offsets. With UTC terms, a prefix bound is. We
chose UTC, and record each field's offsets and separators: with one offset, both kinds of bound select only their
rows. The attribute index, codes, columns and partial indexes are never saved, so no file became stale.

## Mistakes

- The index took every inexact term for a long string and cut off its hash, which underflowed for a large
  integer. The model test found it.
- The first Parquet encoder hyphenated only lists of UUIDs, because selecting the columns dropped their
  extension type. Filters matched either way; only the test of the text read back showed it.
