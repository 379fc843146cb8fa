# Bug: after one pause, a node keeps refusing the writes of a pipelining connection

Status: open

Found by an independent tester of [the fix that caused it](queued-write-restores-row.md) (a model). One HTTP/1.1 connection kept 8 or 64 upserts without a `request_id` outstanding over 100 rows.
From 3 to 15 s after a pause of 0.4 s, all got `UNAVAILABLE`.

**Cause.** The backlog in `crates/server/src/transport/backlog.rs` ends only at a read that finds no data. On a busy connection, every later request is therefore dated before the stall.
By reading, `Multiplex` has the same rule, but two probes showed no refusal.

**Fix considered.** End the backlog by position: after a short read, or after the bytes that waited at the stall. It was not tried. With TLS it must count bytes below rustls.

**Expected failure.** `tests/known_bugs/timing_dependent/pipelined_writes_refused_after_pause.py`.
