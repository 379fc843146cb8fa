# Bug: replacing the leader stops writes for as long as one follower lags

Found by an independent tester of the membership fixes (a model). With a follower 4 s behind, no write committed for over 4 s, and the
command reported `OUTCOME_UNKNOWN` although the change completed.

**Cause.** A leaving leader held back writes during the whole change, which includes the wait for the [witnesses](../decisions/log/membership-witnesses.md). Its reply
then waited for the same follower, and the forwarding node gave up when it saw a new leader.

**Fix.** Writes continue between the joint and the final entry. A node that loses the leader reports success if it has itself committed the removal.

**Test.** `a_leaving_leader_commits_writes_while_it_awaits_a_witness`. Only the tester's script covers the reply.
