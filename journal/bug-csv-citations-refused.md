# Bug: a valid CSV file was refused for citations in its text

Found by an independent tester of the import and Python fixes (a model). Two lines like `[1], [2], [3],` in one
quoted cell stopped the import. Release 0.2.0 accepted the file.

**Cause.** The check for merged rows guessed whether the lines of a quoted cell were rows.

**Fix.** The check is removed, so valid quoting is read as RFC 4180 defines it. Invalid quoting is still refused.
The five cases of `stray_quote_is_refused_with_its_line` that are valid CSV were removed with it.

**Cost.** [Two stray quotes can merge rows again](bug-csv-stray-quote-merges-invalid-row.md).

**Test.** `multiline_text_with_delimiters_is_accepted` failed before the fix. The tester's script passes.
