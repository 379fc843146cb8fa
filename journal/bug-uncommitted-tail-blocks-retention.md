# Bug: a replica without a quorum keeps deleted rows in its log past the retention

Status: open

**Found by:** An independent tester (a model).

**How it showed:** With both followers paused and a retention of 12 s, a deleted row was in the leader's log after 72 s.
The node logs the failure.

**Cause:** A segment is removed only when a checkpoint covers all of it, and its uncommitted tail cannot be applied.

**Fix:** None was built. Copying the tail into the new segment, as the tester suggested, is unsafe by reading: recovery
cuts the log back to a frame's predecessor even if the frame's entries are torn, so a crash during the copy would lose
entries that the node has acknowledged. A fix needs a frame that repeats entries without truncating, which changes the
log's format.

**Tests:** `a_leader_without_a_quorum_purges_its_committed_entries` shows it, and is expected to fail.
