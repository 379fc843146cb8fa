# Bug 64: at round trips of 400 ms no write succeeds

Status: open

Found by an independent tester of the log (a model). Leadership also changes every 2 s.

**Cause.** The leader's lease lasts 400 ms from the sending of a heartbeat.

**State.** No fix was tried. openraft ties the lease to the election timeout, so a longer one slows every cluster's
fallback election.

**Test.** `tests/known_bugs/timing_dependent/slow_links_stop_writes.py`, as an expected failure.
