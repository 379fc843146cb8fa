# Bug: `cluster up` keeps waiting after a voter's exit has left no quorum

Found by an independent tester of the sharding fixes (a model). It needs a dead non-voter. Release 0.2.0 exits with an
error.

**Cause.** A status does not tell a silent voter from a non-voter.

**Fix.** Each member in a status has `is_learner`, and `cluster up` counts only the others toward its majority.

**Test.** `a_restart_fails_if_only_a_learner_could_complete_the_majority`.

**Cost.** One more field in the status.
