# Bug: the history of log nodes raised the memory alarm

Found by an independent tester of the sharding fixes (a model).
Updates took a log node from 50% to 81% of its memory, and 163 of 800 writes were refused.

**Cause.** The [earlier fix](history-raises-memory-alarm.md) shortened the history only on index nodes.
No release has this bug.

**Fix.** A log node does the same from 70% of its memory.

**Cost.** In that state, searches fail while a shard lags by over 1 s, as in 0.2.0.

**Test.** `a_log_node_that_is_low_on_memory_drops_a_retained_history` failed before the fix. The script passes.
