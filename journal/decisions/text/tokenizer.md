# The tokenizer

## Problem

On Debian changelogs, a vector search had the chunk with a given bug number or CVE id in its top 10 for 1% of the queries. `$match` solves
that, but a `delete_filter` can use it. Every replica, and every later release that replays the entry, must then derive the same terms.

## Options

| Option | Verdict |
|---|---|
| tantivy's `SimpleTokenizer` and `LowerCaser` | They call `char::is_alphanumeric` and `to_lowercase`, whose tables change with the compiler. A run of CJK text is one term. |
| Word boundaries of UAX #29 | `ORD-88213` falls apart, so `ORD-1 and INV-88213` would match it. |
| ICU4X | It is already a dependency, of `url`. An exact version would freeze that crate's too. Dictionary segmentation also depends on context, so a query could be split differently from the row. |
| A whole code as one term | `ORD-88213` would not match `ORD-88213.pdf`, unless queries had other rules than rows. |
| **Words and adjacent pairs**, on three small crates with exact versions | Chosen. |

The first four were judged by their rules and not built. One rule, the pair, serves codes and CJK alike, and a substring at word boundaries
never has a term that the whole lacks. It costs one more posting for each joined pair.

## Details

- NFKC turns `Acme™` into `acmetm`. Symbols therefore become spaces first, except the radicals that PDF files use for ideographs.
- Dropping all combining marks would merge `ガス` with `カス`, and remove the vowels of Hindi. Only diacritics and the points of Hebrew and Arabic are dropped.
- Stemming needs a language, and would make a delete remove rows that the user did not name.
- A golden test hashes the terms of every code point in several contexts, so any change of a table fails it.
