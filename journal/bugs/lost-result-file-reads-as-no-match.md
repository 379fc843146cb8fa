# Bug: a replay took a lost result file for "no match"

Reported by the author of the [result files](placeholder-replay-drops-confirmed-write.md) (a model). A replay over a placeholder gave a write another result, and logged nothing,
if its file had vanished, or if an earlier build of cluster version 4 had applied it after the recording had started.

**Cause.** One timestamp declared that every later write has a file if it needs one.

**Fix.** The file with that timestamp also lists the result files, and a start that misses one ends the coverage. Its name is that of an obsolete inventory, so an earlier build removes it at its start.
In both cases the replay logs the writes that can differ.

**Cost.** A write with a result file takes two more flushes, for the list. They were not measured.

**Test.** `a_replay_logs_a_write_whose_result_file_is_missing` and `a_replay_logs_a_write_of_a_build_that_records_no_results`.
