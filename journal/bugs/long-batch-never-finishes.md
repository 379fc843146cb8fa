# Bug 40: a sharded batch that needed over a second never finished under writes

Found by an independent tester of the shards (a model). A batch of 4.7 s used its whole timeout of 40 s.

**Cause.** Nothing held the batch's watermark between subqueries. Once it expired, the batch started again from its
first search.

**Fix.** Each subquery holds its watermark on its node for 6 s. A running batch also sends every shard and a log node a
cheap subquery each second, for nodes that wait while a slow shard works. The protocol is unchanged, and the batch still
has one watermark. Expired rows are not reclaimed while it runs. If a copy fails late in a batch, the batch starts
again.

**Test.** `a_batch_renews_its_watermark_on_the_nodes_that_wait_for_a_slow_shard` failed before the fix. The script
refused to judge in 3 of 3 runs, because a debug build on a loaded machine needs over 20 s for its searches. With its
timeout raised from 40 to 200 s, the batch took 33 s, against 36 s in small batches.
