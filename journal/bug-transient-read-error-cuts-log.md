# Bug: one temporary read error cut a replica's log for good

Found by an independent tester of request histories (a model). One `EIO` at the start of each of three replicas left 95
entries of over 300, also after restarts without a fault. It came from the fix of
[bug 52](bug-unreadable-log-block-stops-replica.md).

**Cause.** Each start writes a frame that ends where its recovery ended, and later recoveries read that as a truncation.

**Fix.** Recovery keeps entries until a frame has other ones in their position. If `missing-entries` says that the log is
too short, the kept entries return, and the start writes them again, so that they outlast the marker. This can also undo
a leader's truncation that no entry followed, which is as safe as a crash before its flush. After a read error, no segment
is removed until new entries arrive. Retrying the read would cover only the shortest faults.

**Cost.** If a majority is affected, the cluster waits until it is restarted.

**Test.** `entries_behind_temporary_read_errors_return_unless_they_were_replaced`.
