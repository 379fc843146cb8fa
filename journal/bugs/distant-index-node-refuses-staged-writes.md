# Bug: a distant index node refuses every staged write without a `request_id`

Status: fixed

Found by an independent tester of [an earlier fix](index-node-write-passes-short-outage.md) (a model), which caused it. With round trips of 220 to 240 ms and no fault, 22 of 22 deletes by filter and large writes
through an index node were refused as delayed, while another caller wrote an unrelated row.

**Cause.** An index node's position is behind by the latency from the leader, and its write then needs the latency back. The log node took that for a delay.

**Fix.** The index node adds the round trip in which it has read the leader's clock, as a follower does. A heartbeat's answer has the log node's part of that, in a field that older builds ignore.

**Cost.** An outage that is shorter than that round trip and 200 ms can go unseen. With round trips of 600 ms on a busy machine, 2 of 12 deletes were still refused.

**Test.** `tests/known_bugs/fixed/distant_index_node_refuses_staged_writes.py`.
