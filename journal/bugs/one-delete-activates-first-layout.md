# Bug: one deleted row ended the first layout's wait for memory

Found by an independent tester of the planner fixes (a model). The index nodes used 83% of their memory. After the delete
the layout became active, which cannot be undone, and all upserts but the first were refused.

**Cause.** [The wait](first-layout-stops-writes.md) used the memory alarm, which a delete suspends until the freed memory is reused.

**Fix.** The wait uses only the share of memory in use.

**Cost.** Deletes end the wait only once the index nodes' memory falls, which can take a restart. The log nodes answer searches meanwhile.

**Test.** The step with `can_reuse_memory` in `the_first_layout_waits_while_it_would_raise_the_memory_alarm` failed before the fix.
