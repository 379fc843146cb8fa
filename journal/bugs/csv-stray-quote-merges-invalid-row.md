# Bug: stray quotes merge an invalid row with a valid one

Found by an independent tester of the import and Python fixes (a model). Id 2 gets the vector of id 3, with exit
status 0, as in release 0.2.0.

**Cause.** In a file written without quoting, one cell starts with `"` and a later one ends with it. These are
exactly the bytes that a CSV writer produces for one row with a multiline cell, so no reader can tell the two files
apart.

**Tried.** Counting cells refuses text like `Hi Ann,` followed by `thanks, Bob`. A check for lines with a vector or
a numbered id passed the script, but [refused valid files](csv-citations-refused.md) and was removed. Such data
must be exported with quoting.

**Fix.** The evidence is now the whole file. It is refused if each of its multiline records has a line that is a valid row with another
id. A writer that quotes soon produces a multiline record without one. [Commas](csv-stray-quote-merges-short-row.md) were exempt at first.

**Test.** `valid_row_that_stray_quotes_merge_with_an_invalid_one_is_refused` failed before the fix. The tester's script sees the refusal.
