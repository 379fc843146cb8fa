# Bug 92: a skipped CSV row turned the other rows' values into text

Found by an independent tester of file import (a model). With a repeated header and `--skip-invalid`, booleans
were stored as `"True"`.

**Cause.** Type inference left out only records with a wrong cell count or encoding.

**Fix.** The first pass converts each record, and checks its vector against the collection's dimension and
metric. Only valid rows count. It costs a second conversion of each row.

**Test.** `invalid_row_does_not_change_the_column_types` and
`csv_row_that_the_collection_refuses_does_not_change_column_types` failed before the fix. The tester's script
passes.
