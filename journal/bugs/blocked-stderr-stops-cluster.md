# Bug: a blocked standard error stops a node

Status: fixed

Found in release 0.3.0 by an independent tester (a model).
With full log pipes on three replicas, no write succeeded in the 20 s after the leader restarted, and one blocked node still passed `/healthz`.
With a full pipe on the leader alone, deleting a collection stopped its HTTP responses.

**Cause.** `serve` writes each log line synchronously, and a write to a full pipe blocks. The consensus thread logs each leader change.

**Fix.** `crates/server/src/log_queue.rs` is a bounded queue with a writer thread. Errors and panics wait for their line, because an abort can follow, but only
until the oldest line has waited 500 ms. So a blocked pipe costs that time once. `tracing-appender` has such a queue, but can flush it only by ending its thread.

**Test.** `tests/known_bugs/fixed/blocked_stderr_stops_cluster.py`, and the module's unit test.
