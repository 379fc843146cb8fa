# Bug: an outage of the index nodes clears their memory alarm, and no copy fits afterwards

Found by an independent tester of the operator's tools (a model). The alarm was raised, a writer kept retrying, and all copies
of a shard were partitioned for 22 s. The alarm ended and 130 MB committed. Every search still got 503 30 s after the
partition had ended. No data is lost. Release 0.2.0 has the bug too. Pausing the only index node has the same effect.

**Cause.** Only the reports of live nodes counted, and only those of ready copies gave a write limit. Like
[large writes](large-write-discards-index-copies.md) and [uneven ones](one-topic-import-discards-shard.md), an outage
thus added rows that admission did not count. Keeping such a copy would not help, since it could not reach a later delete.

**Fix.** A shard keeps its last alarm and write limit until a ready copy reports again. A log node saves them in its file
`shard-memory`, so they outlast its restart. One that starts without the file has no limit until that report.

**Cost.** While a shard has no ready copy, upserts and updates stop after a fifth of its node's free memory, even if they only overwrite rows.

**Tests.** `the_memory_alarm_outlasts_an_outage_and_a_restart_of_the_log_node` and `writes_during_an_outage_cannot_exhaust_the_index_node`.
