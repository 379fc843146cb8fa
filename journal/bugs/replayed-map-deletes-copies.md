# Bug: a replayed shard map made index nodes delete their copies

**Found by:** An independent tester of release 0.3.0 (a model).

**How it showed:** After a crash of all nodes, each index node deleted its intact copies and downloaded all rows again.

**Cause:** A log node answered heartbeats with the map of its checkpoint while it replayed its log. A restarted index node deleted
every directory that its first map did not assign to it. Such a map could also mark a node that had rejoined as leaving.

**Fix:** A replaying node [answers no heartbeat](starting-node-lists-only-itself.md), and reads its map after its applied timestamp.
A node that is cut off can still send an old map. An index node serves from that, but deletes directories and reports itself as
leaving only once its map covers a confirmation from after its own start. The leader likewise confirms its map before it deletes an
unused layout; that race was found by reading and has no test.

**Costs:** Unassigned directories stay for up to a second longer, or until a quorum returns. A purge still removes them.

**Tests:** `an_index_node_deletes_no_directory_for_a_map_that_may_be_outdated` and
`a_log_node_answers_no_heartbeat_until_it_has_caught_up`.
