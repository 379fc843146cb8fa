# Bug: stray quotes merge a comma-separated row that has too few cells

Status: open

It is accepted, and documented as [a limit](../../docs/reference/limits.md#indistinguishable-cases).

Found by an independent tester of the import and Python fixes (a model). The second id is absent and the first has
its vector, with exit status 0, as in release 0.2.0.

**Cause.** The file is byte for byte the valid CSV of one row with a multiline cell, as in [the related
bug](csv-stray-quote-merges-invalid-row.md).

**No rule can fix it.** Two programs write this file:

```text
id,note,vector
2,"Order
3,monitor arms",[1 3]
```

A joins cells with commas and quotes nothing. It has row 2 with the note `"Order` and no vector, and row 3 with the note `monitor arms"`.
B is pandas' `to_csv` or Python's `csv.writer`, with one row whose note has two lines and whose vector is a NumPy array. `import` gets only the
bytes, so it gives both the same result. Refusing A refuses B, which follows RFC 4180 and has nothing to correct. A never has a successful
import, because its first row is invalid.

A narrower rule must call some second lines rows and others text. Each of these refuses an ordinary file of B:

| The line counts as a row if | Valid note that is refused |
|---|---|
| It has all cells and a vector | `Hi Ann,` then `thanks, Bob` |
| Its id also has the type of the others, or is the next number | `Total` then `3,000 USD`, in row 2 |
| Its id also has their length and alphabet, as UUIDs do | `Duplicates:` then two ticket ids with a comma between them |

Other rows do not decide it either: rows without quotes, commas and line ends have the same bytes from both programs. An option that turns quoting off
would help only a user who already knows of the quotes.

**What remains.** The merge needs a file without quoting, vectors without commas, two stray quotes in one column, and at most one valid row from
the first quote to the second. With two valid rows the file is refused. With tabs, semicolons or `|` it is refused with one too, unless the rest of the file
looks quoted, or the lost id is the only one that is not an integer and looks like words.

**Expected failure.** `tests/known_bugs/deterministic/csv_stray_quote_merges_short_row.py`.
