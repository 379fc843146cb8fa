# Bug: spaces in two column names trimmed all text

Found by an independent tester of the import and Python fixes (a model). Another valid file was refused.

**Cause.** Two padded names counted as a padded file, and the check for a space before a quote ran after parsing.

**Fix.** The count is gone. Beyond the rule of release 0.2.0, a row is trimmed only if it has no quoted cell and
its delimiters are aligned with a padded header. In any other row under such a header, a padded id is ambiguous and
refused. The quoting validator confirms a space before a quote.

**Test.** `spaces_in_column_names_do_not_change_text` failed before the fix. The tester's script passes.

**Later.** The test of alignment [was removed](csv-trimming-depends-on-id-length.md).
