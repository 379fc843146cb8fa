# Bug: forced recoveries by two releases mark the healthy majority as diverged

Status: open

Found by an independent tester of forced recovery (a model). The first runs on 0.3.0, and the second on 0.2.0.

**Cause.** The first epoch is the Unix time and the second is 1, so the abandoned one wins.

**State.** No fix was tried.

**Test.** `tests/known_bugs/timing_dependent/mixed_recoveries_stop_majority.py`, as an expected failure.
