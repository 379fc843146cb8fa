# Bug: the history of copies raised the memory alarm

Found by an independent tester of the sharding fixes (a model).
One pass of updates took index nodes from 55% to 87% of their memory, and 177 of 400 writes were refused.

**Cause.** The [fix of bug 42](lagging-shard-fails-all-searches.md) kept 6 s of overwritten rows whatever the memory.
No release has this bug.

**Fix.** From 70% of its node's memory, a copy keeps 1 s, as in 0.2.0, while its expired rows exceed 1/16 of its live
rows. So a full node with few overwrites keeps the long history.

**Cost.** In that state, searches fail again while a shard lags by over 1 s.

**Test.** `a_copy_that_is_low_on_memory_drops_only_a_large_history` failed before the fix. The script passes.
