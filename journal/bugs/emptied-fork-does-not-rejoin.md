# Bug: a founder that was emptied after a fork did not rejoin

Found by a developer (a model) who tested the fixes of forks. A founder returned to a snapshot from before the cluster grew, led alone behind a partition, and stopped as a fork.
It was then emptied, as its status advises, but stayed at entry 0 until the leader changed. That happened in 2 of 42 runs.

**Cause.** The fork and the cluster had each elected a leader in the same term. The fork rejected an append with its own vote, which openraft takes to be higher, so it ends the replication to that node. The vote is not higher,
so the leader did not step down either. The same reply to a request to catch up counted as a success.

**Fix.** A rejection with a vote that is not higher is a failed request, which Raft repeats.

**Cost.** None.

**Test.** `only_a_vote_that_deposes_the_leader_ends_its_replication` in `crates/log/src/transport/message.rs`. A scenario with three logs restarted a fork until it led the cluster's term. The emptied node rejoined in 0 of 8 runs without the fix, and in 7 of 7 with it.
It is not among the tests, because its setup loses a race in a third of the runs.
