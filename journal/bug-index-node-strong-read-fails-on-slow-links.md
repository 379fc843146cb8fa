# Bug: on slow links, index nodes fail every strong search

Status: open

Found by an independent tester of the store fixes (a model). At round trips of 400 ms between the log nodes, a strong search
through an index node returns 503 after its whole `timeout_ms`. Log nodes answer it. Release 0.2.0 fails on all nodes, and
[the fix for slow links](bug-slow-links-stop-writes.md) reached only log nodes.

**Cause.** `CONFIRMATION_TIMEOUT` in `crates/node/src/index_node/heartbeat.rs` is a fixed 300 ms, so every attempt is abandoned.

**Why it is open.** It was found too late for a fix to be tested. The timeout could grow after each attempt that exceeds it.

**Test.** `tests/known_bugs/timing_dependent/index_node_strong_read_fails_on_slow_links.py`, as an expected failure.
