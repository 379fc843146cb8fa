# Bug: `read_watermark` misses a concurrent delete by filter

Status: fixed

Found by an independent tester of [an earlier fix](killed-import-restores-deleted-row.md) (a model), whose record names this limit. A delete by filter removed a row, and a concurrent upsert with an earlier `read_watermark` committed after it.
The filter matched only the stored version of the row. Without a fault, that happened to 12 of 119 concurrent upserts, and to none of 149 that followed the delete's response.

**Cause.** `check_deletions` in `crates/log/src/preconditions/mod.rs` tested an unapplied filter only against the new rows. The ids that it removes are known only after its apply.

**Fix.** The leader also tests an unapplied filter on every version that the row can have before it: the stored one, and those of unapplied upserts. If one may match, the write is undecided,
and its node sends it again after 20 ms. By then the history has the removed ids. The write is undecided too if the leader cannot know a version (an unapplied update of the row, an unapplied staged write with rows,
a long string on disk), after 4 ms of tests, and in the moment between the store's publication of an entry and the history's record of it. The leader logs its decision, so all replicas agree, at cluster version 4 too.

These options were rejected by argument, and not built.

| Option | Flaw |
|---|---|
| Decide at apply | The history of deletes would become replicated state, in every checkpoint, checksum and state transfer, and the fix would wait for version 5. |
| Undecided behind every unapplied filter | Continuous deletes by filter would stop an import of other rows. |
| Add a condition on the stored version | A concurrent overwrite would fail it too, and the commit of a staged write has no conditions. |

**Tests.** `a_queued_filter_that_matches_only_an_earlier_version_refuses_the_writes_of_its_row` in `crates/log/tests/cluster/preconditions.rs`, and `tests/known_bugs/fixed/concurrent_filter_passes_read_watermark.py`.
On idle cores, the script found the bug in 019f68bd within 13 rounds in each of three runs, and not in 1,303 rounds with the fix. On overloaded cores it missed the bug.
