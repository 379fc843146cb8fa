# Bug: a slow link to all nodes fails large writes

Status: open

Found by an independent tester of the clients (a model). A write whose upload needs 6 s exceeds a timeout of 10 s and
ends in `OUTCOME_UNKNOWN`.

**Cause.** Pings queue behind an upload, so the node counts as unreachable after 1 s. Both clients then send failover
copies over the same link. The Rust client's keepalive also closes the connection after 10 s.

**Attempt.** [Upload reports](bug-keepalive-aborts-slow-upload.md) fixed both, but
[kept writes on one slow node](bug-one-slow-node-fails-requests.md), so they were removed.

**Untried.** Add the received bytes to each report, and fail over only if the write cannot arrive before its deadline.
The estimate must include the requests ahead of it on the stream, also abandoned ones, and leave time for the commit.

**Expected failures.** `tests/known_bugs/timing_dependent/slow_uplink_copies_fail_write.py` and
`keepalive_does_not_abort_a_slow_upload`.
