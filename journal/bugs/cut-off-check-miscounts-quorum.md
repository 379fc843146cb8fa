# Bug: the check for a cut-off node miscounted the quorum

Found by a developer (a model), from reading. A learner that reached one of three voters let requests wait for their timeouts, instead of refusing them at once.

**Cause.** The check counted the node itself even if it had no vote. During a membership change it also took a majority of all voters, not of each set.

**Fix.** It uses the log's rule for a quorum.

The pre-vote of [fast failover](../decisions/log/fast-failover.md) and the round trip to a quorum still count the union of both sets. They only decide when an election starts
or a leader is forgotten. Raft counts the votes, and its own timeout remains the fallback.

**Test.** `a_learner_that_reaches_one_of_three_voters_is_cut_off`.
