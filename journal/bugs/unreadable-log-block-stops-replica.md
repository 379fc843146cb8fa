# Bug 52: one unreadable log block kept a replica down

Found by an independent tester of the log (a model). Every start ended with an I/O error that named no file.

**Cause.** Recovery returned every read error.

**Fix.** `EIO` counts as damage [once the peers have the entries](unreadable-tail-loses-acknowledged-writes.md),
and other errors name the file. An unreadable block after the last intact frame is a
loss, not a torn write, unless the flush record matches the recovered log.

**Tests.** `an_unreadable_last_block_is_a_loss_and_not_a_torn_write` in `crates/log/src/wal/tests.rs`. The script
passes.
