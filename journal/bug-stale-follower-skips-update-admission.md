# Bug: a follower with older versions of rows skips the memory check of an update

Status: open

Found by an independent tester of the store fixes (a model). A just resumed follower committed an update that took the
other replicas to 1.6 to 1.9 times an injected memory limit.

**Cause.** Only staged writes are checked, and the choice to stage trusts the sizes in the local snapshot. This is a
remaining case of bug 21.

**State.** No fix was tried. A node that is not known to be current could count each updated row as the largest.

**Test.** `tests/known_bugs/timing_dependent/stale_follower_skips_update_admission.py`, as an expected failure.
