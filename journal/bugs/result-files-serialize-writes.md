# Bug: a single node's result files are flushed one at a time

Status: open

Found by an independent tester of the [result files](placeholder-replay-drops-confirmed-write.md) (a model), which caused it. 64 clients deleted rows with a `$match` on strings of 420 bytes.
With 2 ms for each flush, the node committed 185 such writes a second instead of 2,025, and other writes took 350 ms instead of 29. Without that delay, the rates were 1,300 and 1,990. Other programs shared the cores.

**Cause.** `Coverage::write_results` writes and flushes one file for each such write of a batch, on the apply thread.

**Tried.** Nothing yet. One file for each batch would restore the group commit. The result files stay, because the bug that they fix lost confirmed writes.

**Test.** None. No request fails, and speed is measured only in benchmarks.
