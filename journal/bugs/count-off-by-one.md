# Bug: one count was too high by one

Status: open

An independent tester (a model) recorded about 10,600 counts under faults, on a build near d430aa46. One was 14,975 instead of 14,974. Its filter was
`{"$not": {"group": {"$in": [14, 4, 7, 10]}}}`, and a log node of a sharded cluster answered it. That node had loaded an image of the attribute index
and received a row difference 95 s earlier. The last write at or before the watermark deleted one row. The next write was sent only as the count ended.
About 120,000 counts of a stress test were right, and no write of the record was unresolved.

**Suspected.** A large count trusted a [column](../../crates/index/src/attribute/column.rs) for the rows that cannot fail the filter. A column would be wrong
if one run held a slot twice, which a removal from the wrong run can cause. That needs rows that are inserted out of commit order.

**Tried.** A build logged each removal from a run without that slot and each insertion out of order, and asserted that merged runs have distinct slots.
Three unsharded runs of 150 s, with transfers, crashes, old disks and purges, reported none, and passed the history check.
Reading the order of the tail's copy and the snapshot, the loads of a lifetime, and the rebuild of a column found no race.
Three sharded runs of 240 s, with 6,345 counts, also reported none and had no wrong answer. In one, a purge failed on an index node with "Directory not empty", and succeeded when repeated.

**A second examination** found the product at fault, but not the row or the cause.

| Hypothesis | Evidence against it |
|---|---|
| The checker's model was wrong | A new node that replayed the record's writes agreed with the model after each of 2,403, and counted 14,974 at that watermark |
| The count saw a later state | The next state has 14,975 rows, but its write was sent 0.6 ms after the response had arrived |
| The replica had missed a row in a delete by filter | Each candidate row stayed deleted for over a second, and no checksum differed |
| The count saw the last delete only in part | That delete named an absent row |
| The image gave a row the terms of another | We estimate that about ten other counts of that node would have been wrong |

So the error was in the read, and was brief or affected few filters. A wrong byte of a column fits that. Reading the row difference's batches, the save and load of
images, the backlog's discards, the pins and the cancellation of reads found no way to one.

In a stress test, each write permuted whole attribute objects among the rows, so that each of 6,000 random filters has a constant count. All 207,066 counts
were right, through 98 loads of images and 22 row differences, with and without shards. So were 10,471 counts of a sharded debug build under the faults of the record.

**A third examination** found no cause either. A count is too high only if a slot is in a stale posting, is not in the copied tail, and has the column byte of an earlier row.
Reading the positions of loaded, built and streamed rows, the erasure of image parts, the release of slots, the vacancies and the order of a lifetime's stores found no way to that state.
A replaced index cannot have supplied the image: an attribute index is replaced only when its dictionary is full, and is then not saved.

A seeded test in one process compared counts of that filter with a model, from two threads on overloaded cores. It deleted by id and by filter, paused and delayed the indexer, purged,
and varied the history and the size of merges. All 754,793 counts were right, through 166 restarts and 380 row differences.

**A fourth examination**, by reading, found no cause. It covered the selection of a negated filter, a column's build beside inserts and merges, the reuse of slots under a pin,
and the tester's recorder, which reads its clock before it sends. The record no longer exists. The wrong number equals that of the next state, whose write followed by only 0.6 ms.
That is an unlikely coincidence, so an error in the record cannot be excluded, although none was found.

**Assertions.** Every build aborts if a merge shows that a slot was removed from a run that lacks it, which is the suspected cause. Debug builds also assert that rows are inserted in order,
and [compare every term and column byte with the rows](../../crates/index/src/attribute/verification.rs) whenever they load or save an index of up to 65,536 slots. A save follows each row difference.

**A fifth examination**, by reading, covered the same code and the order of a lifetime's loads, and found no cause.

**Change.** The index proposes a set of slots. A count tests each against its row at the watermark, until the tests of matching rows have cost an estimated 20 ms.
A row costs 200 ns and the filter's `estimate_row_cost`, which for a simple filter is about 1 ns for each byte of attributes. That covers 15,000 matches with about 1,100 bytes each, or 60,000 with 100 bytes.
No stale, duplicate or wrong entry of an index can raise such a count, or any with fewer than 4,096 candidates.

**Not covered.** A larger count trusts columns for its remaining rows, as when the bug was seen. So do the statistics of a scoped text search, for all rows.
The change does not show that the index caused the error. It excludes neither a count that is too low because the index lacks a row, nor an error in the row store's timestamps, nor one in the tester's record.

**Why not every row.** That was tried. An independent tester of queries (a model) found that a count of 1.35M rows with 40 attributes then took 1.4 s instead of 30 ms on two threads,
and always failed at the clients' default `timeout_ms`, as did a text search with a scope of that size. The existing rule for columns, 4,096 candidates, would not have covered the wrong count.

**Cost.** A count with a column spends up to that budget more. That count takes 30 to 41 ms in an optimized debug build. As before, its first 8 attempts, which request the column, can time out.

**Tests.** `a_count_includes_no_stale_or_duplicate_index_entry` gives a row a second entry with a wrong value, and counted 8,193 of 8,192 rows before.
`a_count_uses_columns_only_beyond_its_test_budget` checks both sides of the budget.
`tests/known_bugs/timing_dependent/count_off_by_one.py` repeats a small part of the workload on a node. It has never failed.
