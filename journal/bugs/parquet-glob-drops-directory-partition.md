# Bug: `import data/*` dropped the column of a directory partitioning

Suspected by an independent tester (a model), and confirmed by a test. With `data/acme/part-0.parquet` and `data/beta/part-0.parquet`, the rows had no `tenant`.

**Cause.** [The refusal](directory-partition-column-dropped.md) considered only the directories below an argument, and the shell makes each partition an argument.

**Fix.** The directories below the common ancestor of all Parquet files count too. A command with a single partition still imports it as it is.

**Costs.** Files from several directories are refused in one command if Arrow has dropped one of their pandas columns. Each directory can be imported separately.

**Test.** `partition_directories_that_a_shell_has_expanded_are_refused` failed before the fix.
