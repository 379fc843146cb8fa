# Bug: one binary id that is not UTF-8 ended an import despite `--skip-invalid`

Found by an independent tester of file import (a model). The row was not named, and the rows before it were
not saved.

**Cause.** Parquet converted the whole batch at once, and `.npz` reported the value as an error of the file.

**Fix.** Both make only that row invalid. The existing test expected the error of the file, and now expects
that of the row.

**Test.** `binary_parquet_ids_are_text_or_uuids` and
`archive_value_that_is_not_utf8_makes_only_its_row_invalid` failed before the fix. The tester's script passes.
