# Bug: on very small index nodes, a layout of rows with long strings never finishes

Found by [repeating a tester's script](../decisions/verification/reproductions-0.4.md). Eight index nodes of 166 MiB held 4,000 rows with a string of 50 KB each.
After a change from 2 shards to 3, the status still said `building 8 copies` after 120 s. Four nodes had no new copy ready, and the one whose log we read kept discarding them with
"the node is low on memory". The active layout kept all its copies, and no row was lost. With the same bytes in short strings, the change takes 10 s.

**Cause.** A long value stays in memory until its copy's next checkpoint, which was due after 48 to 80 MiB of writes, whatever memory was free.
The planner counts such values as stored on disk.

**Fix and cost.** The [limit on unsaved values](missed-updates-abort-returning-replica.md) follows the free memory, for the copies of shards too.

**Test.** `little_free_memory_makes_a_checkpoint_due_and_the_writer_wait_for_the_running_one`.
