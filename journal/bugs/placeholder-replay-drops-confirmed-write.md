# Bug: the replay over a placeholder silently undid confirmed writes of other rows

Status: open

It is fixed except where the stored result is lost too; see "Limit" below.

Found by an independent tester of the [fix for damaged records](damaged-record-stops-single-node.md) (a model). One byte of a long string changed on the disk of a single node.
In the replay, a delete by `{"status": {"$ne": "active"}}` matched that row. A later confirmed write updated it, so that write was refused as a whole, with its 50 upserts. The log named only the damaged row.

**Cause.** The placeholder replaced all attributes by `{}`, although the short ones are in the row file. Nothing reported a replayed command that had another result.

**Fix.** The row keeps its short attributes, and each long string that still has its hash. Only a lost string becomes a placeholder, which is a fixed long string.

That left filters on the lost string itself, which an independent developer (a model) then fixed. In its script, a replay deleted a confirmed row and refused a later write.
Before a single node publishes a write for which a filter matched a long string, it stores the hashes of those row versions in `rows/TIMESTAMP.result`. It also stores that an updated row was too large.
In the replay, a row with a placeholder matches only if that file lists it. Most writes need no file, because none means "no match" after the start of the recording. [A list](lost-result-file-reads-as-no-match.md) tells that from a lost file.

| Option | Assessment |
|---|---|
| A checkpoint before the answer | It writes up to 128 MiB while the log waits, and readers would see the result first. |
| The matching ids in the command | Other writes can change the rows between the evaluation and the commit. |
| A file for each such write, and [later](result-files-serialize-writes.md) for each batch | Chosen. It changes no command, and other releases ignore it. |

**Limit.** The first result is unknown if its file could not be written or read, if an earlier build applied the write, or if the cluster had another voter at that time. The node then logs each write that tests a lost string
or updates its row, and after it every write with a condition, an update, a filter or a scope. A restart during the replay forgets the reports of the writes that only follow.
That limit remains: the write is committed before its result is known, and a second copy of the file would share its disk.

**Cost.** A batch with such a write takes four more flushes on the apply thread, and 64 KiB of the checkpoint interval. Neither was measured.

**Test.** `a_replay_over_a_placeholder_has_the_first_results`, `a_replay_logs_a_write_whose_result_file_is_unwritten_or_damaged`, `a_placeholder_replaces_only_the_damaged_string`,
and `tests/known_bugs/fixed/placeholder_replay_changes_results.py`. `tests/known_bugs/deterministic/lost_result_file_changes_replay.py` shows the limit, as an expected failure.
