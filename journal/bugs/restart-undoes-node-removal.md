# Bug: a removal just after a restart succeeded, and the node then took a shard's only copy

Found by an independent tester of the shard fixes (a model). A drained node restarted, and `shards remove-node --wait` reported success
before the node was ready. The node then took a copy, and stopping it as instructed failed searches. No release has the bug.

**Cause.** The fix for [drained nodes that stay leaving](drained-node-stays-leaving-after-restart.md) assumed that a removal in a
process's first map applied to its previous process.

**Fix.** That fix is reverted, so its milder bug is open again.

**Test.** `a_removal_that_precedes_the_first_map_of_a_restarted_node_stands` failed before the revert. It replaces the test of the reverted fix.
