# Bug: `member add` had no joint entry, so one lost disk could lose acknowledged writes

Found by an independent tester of the operator's tools (a model).

**How it showed.** One of two voters was killed in the last 50 ms of `member add`. The command succeeded, and a write committed on the leader and the new node.
All nodes then crashed before the seeds were updated, and the leader lost its disk. The two founders revived their membership without the write, and accepted its token.

**Cause.** The [witness check](../decisions/log/membership-witnesses.md) runs again between the joint and the final entry. But openraft 0.10.2 skips the joint entry whenever
the old and new quorums intersect: for every addition and removal, and for a replacement among an even number of voters. The model checked joint entries only.

**Fix.** The leader appends the joint entry itself whenever a change adds a voter. A removal keeps its single entry, and the model now checks that.
An addition can therefore be interrupted, which the status does not show, so the next leader finishes it.

**Cost.** An addition takes one more entry. Until an interrupted one is finished, writes also need a quorum of the old voters. Leaders of earlier builds do not finish it; repeat the command.

**Tests.** `an_addition_to_two_voters_needs_both_and_is_finished_by_the_next_leader` failed before the fix. The model finds the loss under `SkipJointEntry`.
The tester's script lost the write in 5 of 5 runs before, and in 0 of 9 after. Two more runs ended early, because the script expects a founder to lead.

An independent tester of the fixes (a model) found that `proceed-without` needs that quorum too, and that its refusal advised restoring a backup although an empty node ends the outage without a loss.
The refusal now names the voters and that remedy. Its test, `an_empty_node_replaces_a_founder_that_was_lost_during_an_addition`, was written with the fix.
