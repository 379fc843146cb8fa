# Bug: a restarted log node could load a wrong write limit

A reviewer (a model) gave the leads, and our tests confirmed them. No release has the file `shard-memory`.

| Cause | Effect | Fix |
|---|---|---|
| Log replay counted rows that the saved limit already included | During an outage of the index nodes, a restart cut the limit to 0 | The file has a timestamp, and the store counts only later rows |
| The file had no cluster id | Another cluster's file refused an unsharded cluster's upserts for good | Such a file is ignored |
| It had no checksum and was not flushed | A changed bit gave another limit | It has the format of the other files |
| A failed save counted as done | The file stayed outdated | It is repeated |

**Cost.** While a sharded cluster takes writes, each log node flushes this small file once a second.

**Tests.** `log_replay_does_not_count_toward_the_saved_write_limit`, `the_saved_write_limit_of_another_cluster_is_ignored`,
`a_damaged_file_gives_no_other_limit` and `a_failed_save_of_the_write_limit_is_repeated` failed before the fix.
