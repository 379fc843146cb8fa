# Bug: a returning replacement does not stop a revived membership whose log is shorter

Status: open

Found by an independent tester of the membership fixes (a model). After [that
revival](bug-unnamed-replacement-loses-writes.md), r3 starts, and all four nodes give the wrong strong count.

**Cause.** `has_forked` needs the fork's term or index to pass the real log's. Until then the fork looks like a lagging
member, although it has a leader.

**State.** No fix was tried.

**Test.** `tests/known_bugs/timing_dependent/short_fork_keeps_serving.py`, as an expected failure.
