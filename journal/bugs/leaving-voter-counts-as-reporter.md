# Bug: a removed voter counted as a reporter of a partial rejoin

Status: fixed

An independent tester (a model) found it by reading. No release has it, and it was not reproduced on a running cluster.

**Cause.** The [rule for silent voters](../decisions/log/silent-voters.md) took its voters from the description with the newest log. They include a leaving voter if that log's holder does not know that the removal is committed.
The check for a stable membership looked at another log, the newest among the reporters. The rules for 6 and 12 voters need as many disks as those for 5 and 11, so the removed node replaced a real voter.

1. Six voters become five. The leader, A and H store a write that follows the final entry, and H does not learn that either is committed. Two other voters learn of the removal's commit, and lack the write.
2. A starts with an empty disk and gets H's description. H and the leader are then silent.
3. The two other voters and the removed node are three current reporters. A's fence lacks the write, and A completes a quorum without it, with only one lost disk.

The same holds from twelve voters to eleven, and for a replacement at five or eleven. The models build the rule from the membership itself, so they could not show it.

**Fix.** No partial round starts, and none gives a fence, unless the awaited voters are the only voter set of the newest log's membership. The node otherwise waits for all voters, as during any change.
Asking only the membership's voters would wait less, but has not been checked.

**Test.** `a_leaving_voter_prevents_a_partial_round`. `leaving_voter_model.rs` finds the loss under the earlier rule, and none in 52,268 states of removals from 6 and 7 voters and replacements among 5 and 6.
