# Bug: after an upgrade, one stale seed keeps all rebooted members down

Status: open

Found by an independent tester of the membership fixes (a model). A member was removed under 0.2.0, and one node's seeds
still name it. Release 0.2.0 recovers.

**Cause.** The member history is rebuilt from the retained log only, and a node awaits the seeds of every voter.

**State.** No fix was tried. The status names the seed, and the changelog has the upgrade step. An admitted node could
record the seeds that are no members at its upgrade.

**Test.** `tests/known_bugs/timing_dependent/upgrade_waits_for_removed_seed.py`, as an expected failure.
