# Bug: stray quotes merged the rows `099` and `100` of a TSV file

Found by an independent tester of the operator's tools (a model). `099` got the vector of `100`, which was absent, with exit status 0.

**Cause.** [An earlier fix](valid-multiline-csv-is-refused.md) required both ids to have one type, and `099` is text.

**Fix.** Only text beside an integer id is exempt, which is the case that the earlier fix needed.

**Test.** `valid_row_that_stray_quotes_merge_with_an_invalid_one_is_refused`.

**Later.** A reviewer of that fix (a model) saw that `100` followed by `099` or `A7` still merged. The exemption now needs a file whose ids
are all integers, and a line that starts with several words or with text without a digit.
`text_id_that_stray_quotes_merge_with_an_integer_id_is_refused` failed before. A single id like `beta` among integers
[cannot be told from a note](csv-stray-quote-merges-short-row.md).
