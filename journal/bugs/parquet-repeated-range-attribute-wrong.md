# Bug: partitions got each other's values of a range index

Found by an independent tester of the import and Python fixes (a model). The tickets 100 to 103 were stored as 100,
101, 100, 101.

**Cause.** Range indexes were compared only if they were the id.

**Fix.** Files with partition columns are compared under any index name, and refused if they repeat a range.
Partitions that do have the same range need separate commands.

**Test.** `range_index_that_partitions_repeat_is_refused_under_any_name` failed before the fix. The tester's script
passes. It sees the refusal.
