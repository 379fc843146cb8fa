# Bug: a late batch of a killed import inserts rows that have been deleted since

Status: fixed

Found by the developer (a model) who gave the batches [their conditions](killed-import-overwrites-repeat.md). A proxy delays a batch of new rows, and the import gets SIGKILL.
The import is repeated, and a row is deleted. When the delay ends within 125 s, the row returns.

**Cause.** The batch requires its rows to be absent, which they are again. The store keeps nothing of a deleted row, so its state is the same as without the delete.
Any write with an unknown outcome can commit in this way, and so can the final write of a killed `restore`.

**Fix.** Each batch carries the watermark of its session. Every replica remembers the ids and filters of recent deletes, and [the leader refuses the batch](../decisions/log/leader-preconditions.md)
if a later one covers one of its rows. A running import reads again and sends the two halves. A killed one cannot.

| Rejected by argument | Obstacle |
|---|---|
| Each batch requires a marker row in a hidden collection | Something must remove the marker before the user's delete. A killed process cannot. |
| Each batch requires a row that an earlier batch has written | It misses the first batches, and any delete that spares that row. |
| A shorter life for the `request_id` | It only narrows the window, and fails imports on slow links. |
| Any delete by filter refuses a batch that is late | On a slow link every batch is late, so an import beside steady deletes would never end. |

**Later.** An independent tester of that fix (a model) found that the row returned if a filter had matched only its stored version, and that changes of any alias refused every batch, which could fail an import.
The history now has the ids that filters remove, and an alias affects only its own name. The tests are `a_write_is_refused_if_a_filter_has_removed_another_version_of_its_row` and `a_change_of_an_alias_refuses_only_the_writes_that_name_it`.

**What remains.** If such a filter is still unapplied, and so unacknowledged, when the batch reaches the leader, the batch applies after it. A node of an earlier build checks nothing. The final write of a killed `restore` can still commit late, like any write with an unknown outcome.

**Cost.** An import fails after 90 s if a delete covers one of its rows in every round trip, even one that finds no stored row. At 2 Mbit/s, that tester's import took 43 s instead of 14 s beside a sweep each second that matched 1% of the file. Up to 8 MiB of memory on each replica.

**Tests.** `tests/known_bugs/fixed/killed_import_restores_deleted_row.py` was an expected failure. `delayed_batch_inserts_a_deleted_row_only_if_its_import_sends_it_again` and
`a_write_is_refused_only_if_a_delete_after_its_read_covers_one_of_its_rows` failed before the fix.
