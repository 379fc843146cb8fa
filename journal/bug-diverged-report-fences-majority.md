# Bug: a diverged node's report stops a healthy majority

Status: open

Found by an independent tester of forced recovery (a model). After two forced recoveries, the first under a fast clock,
one reboot stops the cluster. Once the diverged node is emptied, the token of an abandoned delete is accepted and
returns the deleted row.

**Cause.** A diverged node still reports its term and log, so the next election is in its abandoned epoch.

**State.** No fix was tried. Peers could ignore the report of a diverged node.

**Test.** `tests/known_bugs/timing_dependent/diverged_report_fences_majority.py`, as an expected failure.
