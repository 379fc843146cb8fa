# Bug: a follower on a link that is slow in both directions refuses staged writes without a `request_id`

Status: fixed

Found by an independent tester of [an earlier fix](bulk-write-passes-short-partition.md) (a model). The link had 16 Mbit/s each way, a queue of 0.5 or 2 s, and no loss. While another caller wrote an unrelated row,
15 of 15 upserts of 4.6 MB through the follower were refused as delayed, against 1 of 15 before that fix. With 3% random loss on a fast link, 16 of 18 were, against 0 of 12. No data is wrong.

**Cause, by reading.** The leader replicates the write's own parts to that follower. Heartbeats, progress reports and the answers to probes wait behind them for over 200 ms, so the follower records an outage.
Earlier, [each accepted part ended that delay](accepted-part-hides-delay.md).

**Options.** These were weighed by reading, and not built.

| Option | Obstacle |
|---|---|
| Count any bytes from the leader as progress | Bulk replication would hide a blocked forwarding connection, and a write could again undo a later one. |
| Judge a probe by the leader's clock in its answer | Writes that are sent before the answer already have their positions. Late heartbeats need the same change. |

**Fix.** A write [must have a `request_id`](../decisions/log/required-request-id.md). The delay detection and the script of this bug are deleted.
