# Bug: a checkpoint from a 0.2.0 source replaces the last copy of lost writes

Status: open

Found by an independent tester of the membership fixes (a model). It needs `proceed-without` in a cluster of mixed
releases.

**Cause.** The check of [bug 15](bug-returning-member-loses-last-copy.md) passes if the source reports no epoch starts.

**State.** No fix was tried. The checkpoint's log id shows the later epoch.

**Test.** `tests/known_bugs/timing_dependent/old_source_overwrites_last_copy.py`, as an expected failure.
