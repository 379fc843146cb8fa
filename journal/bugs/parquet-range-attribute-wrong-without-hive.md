# Bug: chunks of a pandas frame get each other's range index

Found by an independent tester of the import fixes (a model). Outside `key=value` directories, an index of 100 to 103 is
stored as 100, 101, 100, 101, as in 0.2.0.

**Cause.** The check for a repeated range index covers only ids and partitions.

**Fix.** Any two files of a command with the same named range index are refused. Files whose index does repeat have the same metadata, so they
need separate commands. The test that accepted them is replaced.

**Test.** `range_index_that_files_repeat_is_refused_under_any_name` failed before the fix. The tester's script sees the refusal.
