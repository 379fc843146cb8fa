# Bug: `cluster up` keeps waiting after a voter's exit has left no quorum

Status: open

Found by an independent tester of the sharding fixes (a model). It needs a dead non-voter. Release 0.2.0 exits with an
error.

**Cause.** A status does not tell a silent voter from a non-voter.

**State.** No fix was tried.

**Test.** `tests/known_bugs/timing_dependent/cluster_up_waits_without_quorum.py`, as an expected failure.
