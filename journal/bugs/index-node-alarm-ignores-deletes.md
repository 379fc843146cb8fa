# Bug 50: an index node's memory alarm outlasts the deletion of 60% of the rows

Found by an independent tester of the limits (a model). Upserts stay refused in the whole cluster.

**Cause.** Freed slots stay resident, and only a log node's alarm allows for their reuse.

**Fix.** Both roles use `MemoryAlarm`: below 85% of the memory, the alarm ends while the node has fewer rows than when it
began. An index node reports that in the new field `IndexNodeReport.can_reuse_memory`, which older log nodes ignore.
[From 85%](high-memory-alarm-ignores-deletes.md), the alarm of either role can still outlast deletes.

**Test.** `deletes_end_the_alarm_until_their_memory_is_reused` failed with the field ignored. The script passes. In three
cycles of loading a node up to its alarm and deleting most rows, the alarm ended each time.
