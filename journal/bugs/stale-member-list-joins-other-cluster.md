# Bug: an index node that missed a member's replacement joined another cluster

Found by an independent tester of the sharding fixes (a model). While the index node was stopped, its only log node was
replaced, and an unrelated database started at the old URL. The new member was down for 3 s when the index node started.
It then read from and wrote to the other database. No release has this rule.

**Cause.** A [fix for restores](index-node-never-joins-restored-cluster.md) assumed that a silent seed outside the stored
member list cannot be the old cluster. That list is only as new as the node's last run.

**Fix.** That fix is undone: another cluster must answer at all seeds. The cost is that its bug is open again.

**Test.** `restarted_index_node_waits_for_a_silent_seed_that_was_no_member` failed without the fix. The script passes.
