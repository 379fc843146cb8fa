# Bug: after a return to a machine snapshot, an increment restores undone rows

Found by an independent tester of the operator's tools (a model). A single node returned to a copy of its directory from before a full backup. The next `backup --base`
succeeded, and `restore --dry-run` called the chain intact. The chain restored an overwrite that the node no longer had. With a delete instead, it could not be restored at all.

**Cause.** An increment omits every row at or below its base's watermark, and `check_history` in `crates/transfer/src/backup/mod.rs` identifies a history only by cluster id and epoch.
An [accepted loss](accepted-loss-keeps-lost-tokens.md) starts an epoch. But a reboot erases the flush record, so the node notices no loss, and keeps its epoch unless the operator creates `log/accept-data-loss`.
The segments of an interrupted backup had the same flaw, with and without `--resume`.

**Fix.** The check compares rows, so it does not depend on how history was undone. A dump starts with a 5-byte fingerprint of each row's id, content and commit timestamp, in key order,
and marks those that it leaves out. They must be a subsequence of the list of the base or the previous segment (`crates/transfer/src/backup/versions.rs`). Otherwise the command fails before it writes the segment.
A backup ends with its list, and `--resume` keeps one in `TARGET.resume-versions`. A base from before the undone changes stays valid.

| Rejected | Obstacle |
|---|---|
| A new epoch at every start without a flush record | Each reboot would end incremental backups. |
| The Raft term beside the watermark | The older copy can reach the same term again. |
| One sum over the live rows | A delete changes it as a rollback does, so only `restore` could check it, when the source may be lost. |
| A list at the start of the base | It would describe the first segment, and a rollback can undo a later one. |

**Costs.** `--base` reads the whole base instead of its header. Every backup grows by 5 bytes a row, and the node scans the ids once more.
The command holds two lists, each in up to 64 MiB of memory or else in a temporary file. Backups of earlier builds restore, but are no base and cannot be resumed.

**Test.** `increment_is_refused_if_its_base_has_an_undone_change` and `interrupted_backup_does_not_continue_after_an_undone_change` failed before the fix. The tester's script sees the refusal.
