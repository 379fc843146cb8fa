# Bug: a long batch search kept overwritten rows until writes were refused

Found by an independent tester of the sharding fixes (a model).
During a batch of 35 s, 275 of 719 writes to another collection got `OVERLOADED`.

**Cause.** The [fix of bug 40](long-batch-never-finishes.md) held the batch's watermark whatever the memory. No release
has this bug.

**Fix.** The [shortened history](history-raises-memory-alarm.md) also ignores the watermarks that searches hold.

**Cost.** The batch then starts again, and can time out.

**Test.** `a_copy_that_is_low_on_memory_drops_only_a_large_history` covers the shortened history. In the script, all 805
writes succeeded; the batch timed out after 60 s, in a debug build on a loaded machine.
