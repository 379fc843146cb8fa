# Bug 41: one batch overloaded an idle sharded cluster

Found by an independent tester of the shards (a model). 20 of 20 batches of 256 searches over 16 shards got
`OVERLOADED`.

**Cause.** A node got one subquery for each search and each of its shards at once, which overflowed its queue. One shed
subquery failed the batch.

**Fix.** A batch has about 256 subqueries in flight for a node at most. If one is shed, it keeps its finished searches,
waits for `retry_after_ms` and continues with half the concurrency. It fails once a single search is shed. So under real
overload its refusal comes up to 8 such delays later.

**Test.** `a_batch_slows_down_for_nodes_that_shed_it` failed before the fix. The script passes with 0 of 20 failures. In
an earlier run on a loaded machine, its layout did not settle within 60 s; we did not find out why.
