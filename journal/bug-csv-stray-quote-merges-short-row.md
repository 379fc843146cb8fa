# Bug: stray quotes merge a row that has too few cells

Status: open

Found by an independent tester of the import and Python fixes (a model). The second id is absent and the first has
its vector, with exit status 0, as in release 0.2.0.

**Cause.** The file is byte for byte the valid CSV of one row with a multiline cell, as in [the related
bug](bug-csv-stray-quote-merges-invalid-row.md). Any check that refuses it also refuses that valid file, so the
suggested one was not added.

**Expected failure.** `tests/known_bugs/deterministic/csv_stray_quote_merges_short_row.py`.
