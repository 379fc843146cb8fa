# Bug: a restore fails `/readyz` on all index nodes at once

Found by an independent tester of the recall fixes (a model). The log nodes stay ready, and the index nodes still answer
searches of other collections.

**Cause.** An index node needs the lowest watermark of all collections to be fresh.

**Fix.** The log nodes' rule now applies to copies. A log node has the reports of all index nodes, and sets the new field
`HeartbeatResponse.has_shared_backlog` if at least half of a shard's other ready copies are behind too. A copy with a large
backlog then needs only fresh rows. One that lags alone still fails `/readyz`, as does any with an older log node.

**Cost.** A ready index node can answer `NOT_READY` for the collection that is being loaded, as every other node would.

**Test.** `an_index_backlog_leaves_a_node_ready_only_while_the_other_copies_have_it` (`contract`) failed without the fix.
The script passes 2 of 2.
