# Bug: a pipelined write behind a running request still restores a deleted row

Status: open

Found by an independent tester of [the earlier fix](queued-write-restores-row.md) (a model). A node was paused while a write ran, and two upserts without a `request_id` followed on that HTTP/1.1 connection.
Their rows were deleted on another node. After the pause the first upsert applied, in 5 of 5 rounds.

**Cause.** While a request runs, an empty read resets the backlog in `crates/server/src/transport/backlog.rs`. The next request then does not count as pipelined, and is dated after the stall.

**Fix considered.** Date every request by the start of the backlog. It was not tried, and needs [the backlog to end](pipelined-writes-refused-after-pause.md) first.

**Expected failure.** `tests/known_bugs/timing_dependent/pipelined_write_behind_running_request.py`.
