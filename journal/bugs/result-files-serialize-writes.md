# Bug: a single node's result files are flushed one at a time

Status: fixed

Found by an independent tester of the [result files](placeholder-replay-drops-confirmed-write.md) (a model), which caused it. 64 clients deleted rows with a `$match` on strings of 420 bytes.
With 2 ms for each flush, the node committed 185 such writes a second instead of 2,025, and other writes took 350 ms instead of 29. Without that delay, the rates were 1,300 and 1,990. Other programs shared the cores.

**Cause.** `Coverage::write_results` wrote and flushed one file for each such write of a batch, on the apply thread.

**Fix.** The results of a batch share one file, of format version 2. Files of version 1 are still read.

A review of that code found that a start of the recording could fail after its rename. The file then claimed writes for which no result was stored. A batch that cannot store its results now removes it first.

**Cost.** A batch with such a write still takes four flushes, and with 16 batches in flight, 64 clients fill each with about four writes.
With 2 ms for each flush, on an overloaded machine, a debug build committed 371 such writes a second, and other writes took 169 ms. The previous release build had 178 and 376 ms. Writes without a result file had 593 and 96 ms.

**Test.** `the_results_of_a_batch_share_one_file`, `a_replay_reads_a_result_file_of_format_version_1` and `a_replay_logs_a_write_that_followed_a_failed_start_of_the_recording`.
