# Bug: on shards, rare queries between two topics have a recall of 0.85

Status: open

Found by an independent tester of the sharding fixes (a model).
With `l2` and 16 neighborhood shards, 2% of the queries were the mean of two ordinary vectors. They had a recall of 0.847,
and the others 0.997. With `cosine` they had 0.971, and with `--placement hash` 1.000.

**Cause.** Such a query is no farther from its cell or its hits than others, so it takes the shard limit that they set.
But its hits lie in two distant shards.

**What we tried.** We also asked every shard with a fixed share of the query's weight. Shares of 5%, 2%, 0.5% and 0.2%
raised the test's recall from 0.90 to 0.92, 0.95, 0.97 and at least 0.98. The limits that our tests learn are mostly
shares of 9% to 50%, so this would replace the calibration of ordinary searches too. We left it out, because we had no
time to measure how many more shards they would ask. A separate class for ambiguous rankings is untried.

**Test.** `queries_between_two_topics_do_not_inherit_the_limit_of_the_others` is marked as expected to fail.
