# Bug: a leader without a quorum blocked `proceed-without`

Found by an independent tester of recovery (a model). With one follower dead and the other rebooted, the command answered
"the cluster has a leader" until that leader was restarted. 0.2.0 has the bug too.

**Cause.** Such a leader keeps sending heartbeats, so the follower names it.

**Fix.** The command disregards a leader that answers and names no leader itself.

The tester also suspected the opposite mistake: a diverged node counted toward the remaining quorum, although it never votes. The
command is now refused if the quorum needs such a node, and says how to empty it.

**Tests.** `a_leader_without_a_quorum_does_not_prevent_a_forced_recovery` and
`a_diverged_node_does_not_count_toward_the_quorum_of_a_forced_recovery`.
