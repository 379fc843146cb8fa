# Bug 7: nodes forwarded requests to another cluster at a removed member's address

Independent testers of the clients and of the log (models) found it. After `member replace`, a second cluster reused
the old address. An index node acknowledged writes that only that cluster had, and lagging replicas returned its rows.

**Cause.** No connection compared cluster ids, and the forwarder kept its first members as seeds for good.

**Fix.** `NodeState` carries the cluster id, and a connection sends no request until its node has shown the expected
one. Releases 0.1.0 and 0.2.0 lack the field, so the connection first asks them for their status. Forwarded requests,
heartbeats, subqueries, change streams and report exchanges all use that connection. Dumps and `/v1/cluster/` requests
ask for the status on their own channel, which no longer reconnects. The forwarder also follows the node's members.

The suggested token at timestamp 0 was not built: heartbeats and admin requests have no token.

Two more cases came from reading the code:

- A restarted index node joined whichever cluster answered at its first seed. It now keeps the id in the file
  `cluster-id`, and joins another cluster only if that answers at all of its seeds. A new node follows most of its seeds.
- An admin command with several URLs used the first that answered. It now refuses URLs of different clusters.

**Cost.** 11 bytes in each response frame, and one more round trip when connecting to an older release. An admin command
with several URLs waits up to 3 s for one that is silent. A node of an older release still forwards without the check.

**Tests.** Each failed without its fix: `another_cluster_at_a_log_nodes_address_gets_no_request` (`contract`),
`restarted_index_node_does_not_join_another_cluster_at_a_seed` and `another_clusters_node_is_not_shown_as_a_member`
(`commands`). The three scripts pass.

**Review.** A second tester (a model) showed that after a restore, an index node with one silent seed does not
join the new cluster. That stays, because a silent seed may be the old cluster. The refusal now names the remedy, an empty
directory. The tester's script expects the node to join, and still fails.
