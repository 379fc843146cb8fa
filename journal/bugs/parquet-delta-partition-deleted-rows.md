# Bug 91: a partition of a Delta table imported its deleted rows

Found by an independent tester of file import (a model). Only the root of the table was refused.

**Cause.** The check looked for `_delta_log` only in the named directory.

**Fix.** Every directory above each Parquet file is checked, after resolving links. Hudi and Iceberg tables
also keep superseded files, and are refused by their marker files. A single file inside such a table must now
be copied out first.

**Test.** `every_path_into_a_table_with_a_transaction_log_is_refused` failed before the fix. The tester's
script passes. The test imitates the layouts; no real Hudi or Iceberg table was tried.
