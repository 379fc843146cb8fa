# Bug: on shards, rare queries between two topics had a recall of 0.85

Found by an independent tester of the sharding fixes (a model), with `l2` and 16 neighborhood shards. 2% of the queries were
the mean of two ordinary vectors.

**Cause.** The shard limit was set by the mean of all samples. Ordinary queries have no second shard anywhere near, so they
counted as evidence for skipping a near one.

**Fix.** A shard is skipped only if the samples that had a skipped shard about as near lose at most 1.5% of their hits by that.
It takes 17 such samples. The layout's prior lacks this information, so a node's first searches ask every shard.

An earlier attempt asked every shard above a fixed share of the query's weight. It needed 0.2%, which would have replaced the calibration.

**Cost.** In the second test, ordinary searches ask 1.34 shards of 8 instead of 1.23 (`l2`, `k` 5), and 4.75 as before (`dot`, `k` 30).
Their first 1,000 ask 1.84 instead of 1.50. The table of shards asked in the benchmarks was not measured again.

**Tests.** `queries_between_two_topics_do_not_inherit_the_limit_of_the_others` (0.90 without the fix) and
`rare_sums_of_two_rows_keep_their_recall_at_other_values_of_k` (0.93).
