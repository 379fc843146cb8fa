# Bug 38: a sharded `cluster up` deadlocked once its index nodes were marked down

Found by an independent tester of the operator's tools (a model). No restart ever started the index nodes.

**Cause.** The command waited for ready log nodes first, but a log node is not ready while a shard has no copy.

**Fix.** It uses the node's own entry in `members`, which ignores the shards.

**Test.** `sharded_cluster_restarts_after_its_index_nodes_were_marked_down` failed before the fix. The script passes.
