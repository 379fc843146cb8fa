# Bug: a valid CSV file was refused for citations in its text

Found by an independent tester of the import and Python fixes (a model). Two lines like `[1], [2], [3],` in one
quoted cell stopped the import. Release 0.2.0 accepted the file.

**Cause.** The check for merged rows guessed whether the lines of a quoted cell were rows.

**Fix.** Removing the check let two stray quotes merge valid rows again. It now counts only lines that have all cells and
a vector of the row's own dimension. `complete_rows_between_two_stray_quotes_are_refused` failed without it.

**Cost.** [Two stray quotes can merge an invalid row again](csv-stray-quote-merges-invalid-row.md).

**Test.** `multiline_text_with_delimiters_is_accepted` failed before the fix. The tester's script passes.
