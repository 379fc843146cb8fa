# Bug: after a return to a machine snapshot, an increment restores undone rows

Status: open

Found by an independent tester of the operator's tools (a model). A single node returned to a copy of its directory from before a full backup. The next `backup --base`
succeeded, and `restore --dry-run` called the chain intact. The chain restored an overwrite that the node no longer had. With a delete instead, it could not be restored at all.

**Cause.** An increment omits every row at or below its base's watermark, and `check_history` in `crates/transfer/src/backup/mod.rs` identifies a history only by cluster id and epoch.
An [accepted loss](accepted-loss-keeps-lost-tokens.md) starts an epoch. But a reboot erases the flush record, so the node notices no loss, and keeps its epoch unless the operator creates `log/accept-data-loss`.
A cluster whose volumes all return to snapshots should behave the same; that was not run.

**Fixes considered.** None was tried.

| Fix | Obstacle |
|---|---|
| A new epoch at every start without a flush record | Each reboot would end incremental backups. |
| Store the Raft term with the watermark, and let the node refuse a base that is not in its history | It changes the dump protocol and the backup's header. The older copy can also reach the same term again. |
| Store a sum of `hash(id, commit_timestamp)` over the live rows in each backup | It changes the same formats, and the error would come only from `restore` or `--dry-run`. |

**Expected failure.** `tests/known_bugs/deterministic/increment_after_directory_rollback.py`.
