# Bug: stray quotes merge an invalid row with a valid one

Status: open

Found by an independent tester of the import and Python fixes (a model). Id 2 gets the vector of id 3, with exit
status 0, as in release 0.2.0.

**Cause.** In a file written without quoting, one cell starts with `"` and a later one ends with it. These are
exactly the bytes that a CSV writer produces for one row with a multiline cell, so no reader can tell the two files
apart. Only two valid rows are evidence enough to refuse the file.

**Tried.** Counting cells refuses text like `Hi Ann,` followed by `thanks, Bob`. A check for lines with a vector or
a numbered id passed the script, but [refused valid files](bug-csv-citations-refused.md) and was removed. Such data
must be exported with quoting.

**Expected failure.** `tests/known_bugs/deterministic/csv_stray_quote_merges_invalid_row.py`.
