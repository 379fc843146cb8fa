# Bug 83: a stray quote in CSV dropped rows, with exit status 0

Found by an independent tester of file import (a model). An unquoted TSV file with one note that starts with
`"` imported 11 of 1,000 rows. With a second quote, id 10 got the vector of id 700.

**Cause.** The `csv` crate reports no quoting errors. It accepts the end of the file inside a quoted cell, and
text after a closing quote.

**Fix.** A validator in front of the parser refuses both with the line of the opening quote, and a quoted cell
above 32 MiB. The first pass finds them, so no row of the file is written, also with `--skip-invalid`: after a
stray quote, the row boundaries are unknown.

That is not enough. If the second quote ends its cell (`monitor 27"`), the file is valid CSV with one long
cell. A record is therefore also refused if two of its lines have the header's cell count and a vector.

Backslash-escaped quotes, a known lead, fail the same check. `\N` in a text column, another lead, is refused
unless `--text-field` names the column: such a file also has backslash escapes, which are not decoded.

Reading TSV without quoting was rejected, because pandas and spreadsheets do quote it. One case stays
undecidable: an unquoted export of the value `"Save"` is valid CSV for `Save`.

**Test.** `stray_quote_is_refused_with_its_line`, `unclosed_quote_does_not_buffer_the_rest_of_the_file` and
`database_null_among_text_is_refused_unless_declared_as_text` failed before the fix. The tester's script
passes. It sees all three files refused. `correctly_quoted_cells_are_unchanged` guards against false refusals.

**Later.** A wider check of the lines of a valid cell [refused valid files](csv-citations-refused.md). It now counts only
lines with a vector of the row's own dimension, so [the merge of an invalid row](csv-stray-quote-merges-invalid-row.md) is open.
