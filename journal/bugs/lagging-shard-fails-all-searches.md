# Bug 42: with one shard 2 s behind, every search failed

Our own documents admitted it, and an independent tester (a model) reproduced it. 60 of 60 searches without a token got
`NOT_READY`.

**Cause.** Copies kept 1 s of history and log nodes 2 s, so no watermark fitted all shards, although 5 s of staleness
were allowed.

**Fix.** Both keep 6 s: the default staleness bound and timeout. A subquery also holds its watermark for another 6 s, up
to an age of 10 minutes. So under a larger `max_staleness_ms`, the history grows to the lag while searches arrive; the
first of them can still fail. The coordinator's margin stays at 800 ms at most, because a larger one would make healthy
searches staler.

**Cost.** Overwritten and deleted rows stay in memory and in the indexes of copies 6 times as long. We did not measure
the effect on throughput. At a lag over 800 ms, each search needs a second attempt.

**Tests.** `a_copy_serves_every_timestamp_within_the_default_staleness` and
`copies_keep_the_watermark_of_a_lagging_shard_while_searches_request_it` failed before the fix. The script passes 2 of
2.
