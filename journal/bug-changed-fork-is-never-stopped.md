# Bug: a revived membership that makes its own change is not stopped

Status: open

Found by an independent tester of the membership fixes (a model). After [that
revival](bug-unnamed-replacement-loses-writes.md), the operator removes r1 again. r3, with the only copy of 100 rows,
then reports that it is not a member.

**Cause.** `has_forked` sees only a membership with a lower index. r3 adopts the higher one, although its sender's
member history has never named r3.

**State.** No fix was tried. Adding r3 again, as its status advises, may overwrite that copy.

**Test.** `tests/known_bugs/timing_dependent/changed_fork_is_never_stopped.py`, as an expected failure.
