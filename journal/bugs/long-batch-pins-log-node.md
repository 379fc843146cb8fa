# Bug: a long batch search filled the memory of a log node

Found by an independent tester of the sharding fixes (a model).
During one batch, 296 of 698 writes to another collection got `OVERLOADED`.

**Cause.** The [earlier fix](long-batch-pins-overwrites.md) released the batch's watermark only on index nodes.
No release has this bug.

**Fix.** Log nodes now [shorten their history](log-node-history-raises-alarm.md) too.

**Cost.** The batch then starts again, and can time out.

**Test.** `a_log_node_that_is_low_on_memory_drops_a_retained_history` failed before the fix. The script passes.
The earlier bug's script passed alone, but an index node's alarm refused 10 of 1,081 writes while other scripts shared its cores.
