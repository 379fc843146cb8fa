# Bug: stray quotes merged the rows `099` and `100` of a TSV file

Found by an independent tester of the operator's tools (a model). `099` got the vector of `100`, which was absent, with exit status 0.

**Cause.** [An earlier fix](bug-valid-multiline-csv-is-refused.md) required both ids to have one type, and `099` is text.

**Fix.** Only text beside an integer id is exempt, which is the case that the earlier fix needed.

**Test.** `valid_row_that_stray_quotes_merge_with_an_invalid_one_is_refused`.
