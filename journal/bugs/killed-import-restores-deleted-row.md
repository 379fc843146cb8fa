# Bug: a late batch of a killed import inserts rows that have been deleted since

Status: open

Found by the developer (a model) who gave the batches [their conditions](killed-import-overwrites-repeat.md). A proxy delays a batch of new rows, and the import gets SIGKILL.
The import is repeated, and a row is deleted. When the delay ends within 125 s, the row returns.

**Cause.** The batch requires its rows to be absent, which they are again. The store keeps nothing of a deleted row, so its state is the same as without the delete.
Any write with an unknown outcome can commit in this way, and so can the final write of a killed `restore`.

**Why it is open.** These designs were rejected by argument, and not built.

| Design | Obstacle |
|---|---|
| Each batch requires a marker row in a hidden collection | Something must remove the marker before the user's delete. A killed process cannot, and a node behind a proxy does not see its death. |
| Each batch requires a row that an earlier batch has written | It misses the first batches, and any delete that spares that row. |
| A shorter life for the `request_id` | It only narrows the window, and fails imports on slow links. |
| Each batch requires that its collection has had no delete since its read | An import beside steady deletes would never end. |
| The leader checks its [history of changed rows](../decisions/log/delayed-writes.md) | That history has no ids for staged writes and deletes by filter, so it has the previous obstacle. |

**A fix can exist.** For 125 s, replicas would have to keep the ids and filters of deletes, even of those that removed nothing, and test each batch against them. That state must be in checkpoints and state transfers, and a purge must erase it.

**Workaround.** After a SIGKILL, wait 125 s before you delete rows of the import.

**Test.** `tests/known_bugs/timing_dependent/killed_import_restores_deleted_row.py`, as an expected failure.
