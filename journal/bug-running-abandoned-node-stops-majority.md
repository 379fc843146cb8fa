# Bug: a resumed node of an abandoned epoch marks the healthy majority as diverged

Status: open

Found by an independent tester of forced recovery (a model). It needs two forced recoveries, the first under a fast
clock. Release 0.2.0 keeps serving.

**Cause.** Epochs are numbered by the clock, and [the guards against an abandoned higher
one](bug-clock-reset-reverses-recovery-epochs.md) act only at a start.

**State.** No fix was tried.

**Test.** `tests/known_bugs/timing_dependent/running_abandoned_node_stops_majority.py`, as an expected failure.
