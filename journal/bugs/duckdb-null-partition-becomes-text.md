# Bug: the partition `priority=NULL` became a string

Found by an independent tester of file import (a model).

The column's integers became strings too.

**Cause.** Only Hive's name for a null partition was known.

**Fix.** `NULL` is absent in a file that DuckDB 1.4 or earlier has written. Other writers use that name for the string, and so does DuckDB from 1.5.0,
which the first fix overlooked and a tester of it (a model) noticed.

**Test.** `partition_value_null_is_absent_only_in_the_files_of_duckdb` failed before the fix.
