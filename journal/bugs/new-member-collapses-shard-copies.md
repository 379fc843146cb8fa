# Bug: a new member took all index nodes of its zone, and three copies of a shard became one

Found by an independent tester of the planner fixes (a model). It was a regression of the fix for
[a replica that is added again](readded-replica-has-no-index-nodes.md), and is in no release. The log nodes were in zones a, b and c,
and the index nodes in d. After `member add` in zone d, one killed index node failed searches for 5 s or more.

**Cause.** Every node returned to its zone, even the last one of a replica. The new replica then removed the duplicate copies.

**Fix.** A node returns only if the live nodes in its replica's own zone suffice for that replica's required copies, in number and
in estimated memory. Those nodes never move for their zone, so the order of the moves does not matter. Counting all remaining nodes
instead would leave each old replica with one node for all of its searches.

The simulation showed a second case: the new replica removed the duplicates while the old ones were still rebuilding them.
A surplus copy now stays while any replica is building its only copies of that shard.

**Costs and limits.** A node that its replica needs stays outside its zone, as in 0.2.0. Copies above the required number
still follow the searches.

**Tests.** `a_new_member_takes_no_index_node_that_another_replica_needs` and
`moved_index_nodes_keep_their_copies_until_the_previous_replicas_have_rebuilt_them` failed before the fix.
