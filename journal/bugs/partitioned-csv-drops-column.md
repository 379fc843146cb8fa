# Bug: partitioned CSV and JSON Lines files lost their partition column

Found by an independent tester of the operator's tools (a model). After DuckDB's `PARTITION_BY (tenant)`, `import csv/*/*` exited with 0, and no row had `tenant`.

**Cause.** Directories like `tenant=a` were read only for Parquet.

**Fix.** If such directories differ within one command, a file without that column is refused before the first row. In JSON Lines the first valid row decides.
Adding the column would change the rows of [exports in dated directories](export-in-dated-directory.md), which these formats do not mark.

**Costs.** Files in directories like `date=1` and `date=2` that are no partitions need one command for each directory. A command with a single partition still imports it as it is.

**Test.** `text_files_that_lack_their_partition_column_are_refused` failed before the fix. The tester's script sees the refusal.
