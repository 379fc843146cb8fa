# Bug: from 85% of a node's memory, its alarm outlasts scattered deletes

Status: open

Found by a developer (a model) who varied the script of [bug 50](bug-index-node-alarm-ignores-deletes.md). With an index
node at 87%, upserts stayed refused after 60% of the rows were deleted. Log nodes have the same rule.

**Cause.** Only pages without a live row return to the system. The index node went from 684 to 679 MiB, and a log node from
719 to 696 MiB. The alarm allows for the reuse of slots only below 85%.

**Why it is open.** Only the same collection reuses a slot, so a higher ratio would let other writes exhaust the node at
90%. A fix must move live rows to other slots, which every index refers to. We did not try that. A restart frees the
memory: the two nodes then used 336 and 342 MiB.

**Test.** `tests/known_bugs/timing_dependent/high_memory_alarm_ignores_deletes.py`, as an expected failure.
