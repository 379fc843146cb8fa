# Bug 60: one stalled reader makes half of another key's large reads fail

Status: open

Found by an independent tester of the documented limits (a model). The first client needs a read key.

**Cause.** All callers share one budget of unsent responses.

**State.** No fix was tried. It needs a share for each key; a budget for each size class could be filled in the same
way.

**Test.** `tests/known_bugs/timing_dependent/stalled_reader_blocks_large_responses.py`, as an expected failure.
