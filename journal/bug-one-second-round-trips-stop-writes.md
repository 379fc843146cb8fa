# Bug: round trips of 1 s stop writes

Status: open

Found by the developer (a model) who fixed [bug 64](bug-slow-links-stop-writes.md). With every peer message delayed by
500 ms, a write with `timeout_ms` 10000 failed through each of three replicas. The manual asks for round trips of at
most 500 ms.

**Cause.** The leader's lease lasts 1 s from the sending of a heartbeat, so it has expired when the reply arrives.

**Why it is open.** openraft ties the lease to the election timeout, and cannot change either while it runs. A longer
lease would delay the fallback election of every cluster. Keeping late attempts alive does not help: no heartbeat is
abandoned, and openraft tests the lease before each write.

**Test.** `tests/known_bugs/timing_dependent/one_second_round_trips_stop_writes.py`, as an expected failure.
