# Bug: a single search of over 6 s loses its watermark between its rounds

Status: open

Found by an independent tester of the sharding fixes (a model).
Under overwrites, a search with a costly filter got `NOT_READY` from a healthy cluster. With `--placement hash` it succeeds.

**Cause.** Only [batches](bug-long-batch-never-finishes.md) renew their watermark, so the shards of the second round have
dropped it.

**Why it is open.** Renewals would make every search that waits over 1 s send subqueries to all shards, also under
overload. We had no time to test that, and tried no fix.

**Test.** `a_single_search_renews_its_watermark_while_it_waits_for_a_slow_shard` is marked as expected to fail.
