# Bug: a busy index node refuses concurrent large writes without a `request_id`

Status: fixed

Found by an independent tester of [an earlier fix](index-node-write-passes-short-outage.md) (a model), which caused it. Twelve callers upserted disjoint rows, 15 MB each, through one index node on a busy machine.
17 of 36 writes were refused as delayed, without a fault. Before that fix none was, and none is through a follower. No data is wrong.

**Cause, not isolated.** Any wait of 200 ms in the stream to the log node marks the writes behind it as delayed. They are staged, so the commit of another caller refuses them.
The metrics showed almost no copies to other nodes. The index node may need that long to encode a write on a busy machine.

**Tried.** A build counted the log node's own pauses in reading, at its limits of bytes in flight and of memory, as part of the transfer. It refused 20, 0 and 17 of 36 writes, against 22, 1 and 1 without the change, so it was dropped.
The next attempt is to let the index node add its own time for encoding to the position.

The earlier fix stays, because the bug before it restored deleted rows.

**Fix.** A write [must have a `request_id`](../decisions/log/required-request-id.md). The delay detection and the script of this bug are deleted.
