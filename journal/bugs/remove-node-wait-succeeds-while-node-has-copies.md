# Bug: `shards remove-node --wait` succeeded while the node served a shard's only copy

Found by an independent tester of the operator's tools (a model). The node crashed during its drain, started 6 s later, and took its shard back. The command reported success,
and stopping the node as instructed failed all searches until another copy was built.

**Cause.** The map [forgets a leaving node that is down](drained-node-stays-leaving-after-restart.md), so its next process joins as a new node. The command waited only for `is_settled`.

**Fix.** It waits until the node is leaving and has no copies, or is forgotten and replaced. If the node has rejoined, the command says so and removes it again.

**Cost.** A node that is started on purpose with the same number during the wait is removed too. Without `--wait`, an outage of 5 s still ends a removal.

**Test.** `a_wait_removes_a_node_again_that_has_rejoined`.
