# Bug: a replica without a quorum keeps deleted rows in its log past the retention

**Found by:** An independent tester (a model).

**How it showed:** With both followers paused and a retention of 12 s, a deleted row was in the leader's log after 72 s.
The node logs the failure.

**Cause:** A segment is removed only when a checkpoint covers all of it, and its uncommitted tail cannot be applied.

**Fix:** When the commit position stands still, a purge copies the tail into the new segment. A plain copy is unsafe:
recovery cuts the log back to a frame's predecessor even if the frame's entries are torn. So this frame is synced without
its magic, which makes recovery skip it, and the magic is written afterwards. The format is unchanged.

**Cost:** Two fsyncs and a copy of the tail in each such purge. It needs twice the tail's size in free space. A row whose
delete the node does not know to be committed stays.

**Tests:** `a_leader_without_a_quorum_purges_its_committed_entries`, and
`a_purge_without_a_quorum_keeps_the_uncommitted_entries` with a power loss before each sync.
