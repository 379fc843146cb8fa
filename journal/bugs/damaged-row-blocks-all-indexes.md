# Bug: one damaged row stopped the indexes of all collections

Stated as a limit by the developer (a model) of the [fix for damaged records](damaged-record-stops-single-node.md). While an index waited for a row that no peer had, searches in all collections fell behind,
and the overwrite of that row could get `OVERLOADED`. Its deletion restarted the process, as did a damaged record in any copy on an index node, or in a replica's backup.

**Cause.** All collections share the indexer, its pool, the compactor and the calibrator, and a read on those threads could only wait or restart the process.

**Fix.** Those threads get a substitute once no peer turns out to have the content, and the table records the row. They still wait for a silent peer.

| Reader | With a recorded row |
|---|---|
| A vector search | Scores it if it passes the filter, and so fails instead of missing it |
| The text index | Keeps it in the tail, so text searches and `$match` read it |
| A partial index | Omits it, and always tries to remove it |
| The rows with an equal vector | Are placed by an intact one of them |
| A save | Is skipped, because a loaded index would not know the row |
| A replica's backup, or the snapshot of a shard | Fails with `UNAVAILABLE` |

**Limit.** A log node [cannot](damaged-row-restarts-sharded-log-node.md) place such a row on a shard. Each read of a damaged field scans the table for its row.

**Cost.** Searches in that collection fail until the row is overwritten or deleted, even those far from it. If the row becomes readable again, searches score it, and the indexes stay unsaved, until a restart.

**Test.** `a_damaged_vector_fails_only_the_searches_that_could_return_it`, `a_damaged_string_fails_text_searches_and_filters_until_its_row_is_overwritten`, `a_damaged_owner_is_placed_by_the_vector_of_its_copy`,
and `damaged_row_blocks_other_collections.py` and `damaged_copy_restarts_index_node.py` in `tests/known_bugs/fixed`.
