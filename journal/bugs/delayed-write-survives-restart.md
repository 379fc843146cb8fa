# Bug: A delayed write still restored a row after a restart, or behind a partition

Status: fixed

**How it showed:** With the first [refusal of delayed writes](../decisions/log/delayed-writes.md), a write without a `request_id` still
undid an acknowledged delete in four cases. The same steps without the restart or the other writes passed.

| Case | Cause | Fix |
|---|---|---|
| The leader restarted while a paused follower held the write | Its history began at the checkpoint, and the replayed entries all had one apply time. | Entries that a replica did not append were dated by their timestamps, and now are by their receipt. A checkpoint counts as a change of every row. |
| The node started during a partition | A write got no position until a leader had answered. | Such a position is an age, which the first answer or the leader converts. An index node refuses the write until it is ready. |
| A partition of 0.5 s held 16 batches, and the write was queued behind them | The wait was an ordinary one until the node forgot its leader, after 700 to 950 ms. | The node records outages like stalls, from its last contact. |
| A partition held the creation of a collection | It waited for the leader's count of collections, outside the queue. | The same. |

**Tests:** `delayed_writes` in `failure_cases`.
