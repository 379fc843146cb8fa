# Bug: from 85% of a node's memory, its alarm outlasts scattered deletes

Found by a developer (a model) who varied the script of [bug 50](index-node-alarm-ignores-deletes.md). With an index
node at 87%, upserts stayed refused after 60% of the rows were deleted. Log nodes have the same rule.

**Cause.** Only pages without a live row return to the system. The index node went from 684 to 679 MiB, and a log node from
719 to 696 MiB. The alarm allowed for the reuse of slots only below 85%.

**Fix.** From 85%, deleting more than an eighth of the rows ends the alarm. Only the same collection reuses a slot, so the alarm
returns once the memory has grown halfway to 90%, or the rows are back. An [exhausted node](exhausted-node-ignores-deletes.md) keeps its alarm.

**Cost.** After such a delete, a node can come closer to 90%.

**Test.** `deletes_end_the_alarm_until_their_memory_is_reused`.
