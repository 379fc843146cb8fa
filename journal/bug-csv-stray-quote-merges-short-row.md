# Bug: stray quotes merge a comma-separated row that has too few cells

Status: open

Found by an independent tester of the import and Python fixes (a model). The second id is absent and the first has
its vector, with exit status 0, as in release 0.2.0.

**Cause.** The file is byte for byte the valid CSV of one row with a multiline cell, as in [the related
bug](bug-csv-stray-quote-merges-invalid-row.md).

**State.** With tabs, as in the tester's script, or with semicolons or `|`, the file is now refused. With commas and unquoted vectors, that rule
would also refuse a small file whose notes end like `Hi Ann,` and `thanks, Bob`, which is far likelier than comma-separated text without
quoting. A file with one other multiline cell is also read as valid CSV.

**Expected failure.** `tests/known_bugs/deterministic/csv_stray_quote_merges_short_row.py`.
