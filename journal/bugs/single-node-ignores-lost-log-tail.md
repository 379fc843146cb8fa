# Bug 4: a single node served without the end of its log

Found by an independent tester of the log (a model). With its newest log file truncated, zeroed or removed, a node
served 295 or 100 of 500 rows.

**Cause.** Any missing tail looked like a torn write, and a flush record that showed the loss was overwritten.

**Fix.** After each flush the log writes its position to `log/flushed-end`, without a flush of its own. A log that ends
before that position, or before the flush record, has lost entries. The error names the files to remove in order to
accept the loss.

**Cost and limits.** One more small write for each flush; not measured. After a power loss the file can be as old as the
kernel's writeback delay, and damage to only the frames after it goes unnoticed. A single node now refuses an older copy
of its directory until its flush record is removed.

**Tests.** `a_single_node_refuses_a_log_without_its_tail` in `crates/log/tests/cluster/sole_copy.rs` failed before the
fix, and includes reboots. The script passes. The unit test of a torn write had truncated an acknowledged frame; it now
also puts back the earlier `flushed-end`, as a torn write leaves it.
