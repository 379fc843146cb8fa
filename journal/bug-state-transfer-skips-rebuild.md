# Bug: a replica that catches up by a state transfer skips a `rebuild`

Status: open

Found by an independent tester of the recall fixes (a model). It keeps its old index if the kind is unchanged.

**Cause.** Only applying the request starts a rebuild. This is a remaining case of bug 128.

**State.** No fix was tried. The request's timestamp would have to be in the replicated catalog.

**Test.** `tests/known_bugs/timing_dependent/state_transfer_skips_rebuild.py`, as an expected failure.
