# Bug: a pipelined write behind a running request still restores a deleted row

Found by an independent tester of [the earlier fix](queued-write-restores-row.md) (a model). A node was paused while a write ran, and two upserts without a `request_id` followed on that HTTP/1.1 connection.
Their rows were deleted on another node. After the pause the first upsert applied, in 5 of 5 rounds.

**Cause.** While a request runs, an empty read resets the backlog in `crates/server/src/transport/backlog.rs`. The next request then does not count as pipelined, and is dated after the stall.

**Fix.** Every HTTP/1.1 request is dated by the start of its connection's backlog, which [now advances](pipelined-writes-refused-after-pause.md).

**Test.** `tests/known_bugs/fixed/pipelined_write_behind_running_request.py` failed in 20 of 20 runs before the fix, and in none after it.
