# Bug 63: large `Multiplex` writes on one connection deadlock for 30 s

Status: open

Found by an independent tester of the limits (a model). It needs over 256 MiB of them at once, on several streams.

**Cause.** Two streams that wait for the request budget hold the whole connection window, so those that have the budget
receive nothing.

**State.** No fix was tried. A window for all 1,024 streams would let one connection hold gigabytes.

**Test.** `tests/known_bugs/timing_dependent/multiplex_budget_deadlock.py`, as an expected failure.
