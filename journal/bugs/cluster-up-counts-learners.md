# Bug: `cluster up` waited forever for a member that does not vote

Found by an independent tester of the sharding fixes (a model).
After an interrupted `member add`, a restarted cluster committed writes, but no `cluster.json` was written.

**Cause.** The [fix of bug 39](cluster-up-hangs-after-replace.md) waited for a majority of all members. No release has
this bug.

**Fix.** A ready voter with a leader shows that a majority runs. The command then waits at most 15 s for the others.

**What failed.** Counting only members with `is_voter` made `a_restart_fails_only_if_no_majority_of_the_nodes_runs` hang,
because a status also shows a voter that has not reported as a non-voter.

**Test.** `cluster_restarts_without_a_member_that_does_not_vote` failed before the fix. The script passes.
