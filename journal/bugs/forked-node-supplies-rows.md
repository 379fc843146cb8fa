# Bug: a forked or divergent node still supplied rows on some paths

**Found by:** An independent tester of release 0.3.0 (a model), after a review of the code (a model).

**How it showed:** A node that had stopped as a fork put a deleted row into sharded searches. A strong search that waited for the
index was answered from wrong rows, seconds after its node had become divergent.

**Cause:** Each path tested its own subset of the two states, and some only before a wait.

**Fix:** `ReplicatedLog::check_serving` tests both states.

| Path | Tested |
|---|---|
| Reads | After the confirmation, after each opening of a view, and when a thread executes the read |
| Text searches on shards | After the wait for the shards' watermark |
| Subqueries for own rows | Before and after the view is opened, and when it is searched |
| Pulls, heartbeats | Before and after the wait |
| Layouts, changes of the shard map | Before each attempt |
| [Dumps](backup-continues-after-divergence.md) | At the start, before each message and at the end |
| Entries, fragments, checksums, stored results and confirmations for peers | For a fork, before and after the request |
| Each page or chunk of a state transfer | For a fork, a divergence or a dispute, before and after the request |

A divergent node still sends entries, because its log is intact, and row versions, which the receiver verifies.
A leader that stops as a fork answers its pending writes with `OUTCOME_UNKNOWN`.

**Costs:** An atomic load for each test. Index nodes refuse writes while every log node is divergent, so a repair must go to a
log node.

**Tests:** `a_fork_supplies_nothing_to_index_nodes_before_or_after_it_is_detected`,
`a_waiting_strong_read_is_refused_once_its_node_is_divergent` and `a_forked_node_sends_its_peers_no_entries_rows_or_checksums`.
