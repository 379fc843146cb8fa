# Bug: accepting a load mismatch during the replay lost confirmed writes

Found by an independent tester of the [result files](placeholder-replay-drops-confirmed-write.md) (a model). A single node wrote a checkpoint with its placeholders in the middle of its replay, and the operator accepted the rows, as the status asked.
The rest of the replay deleted a row that a confirmed delete had spared, refused a later write, and logged neither.

**Cause.** The result files were used, and uncertain writes logged, only while the node was divergent.

**Fix.** Both now also hold in every replay of a single node that has a placeholder row, which lasts until it applies an entry of its own.

**Limit.** A write that was in the log but never applied or answered has no result file, so its filter matches no placeholder, even an old one.

**Cost.** A single node that replays a write with an update, a condition or a filter first scans its rows in memory for placeholders, once. It was not measured.

**Test.** `a_replay_that_continues_after_the_acceptance_has_the_first_results` and `a_new_write_tests_an_accepted_placeholder_itself`.
