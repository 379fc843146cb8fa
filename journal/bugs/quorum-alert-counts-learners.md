# Bug: `TidegateQuorumAtRisk` counted members without a vote

**Found by:** An independent tester of the operator's tools (a model).

**How it showed:** The alert's expression held with three healthy voters during a `member replace`.

**Cause:** `tidegate_members` included learners.

**Fix:** It excludes them. The rule takes it only from voters, because index nodes do not know who votes, and a removed
or lagging node has an old membership.

**Test:** `a_member_without_a_vote_does_not_raise_the_quorum_size`.

**Cost:** While no node has a leader, only `TidegateNoLeader` fires.
