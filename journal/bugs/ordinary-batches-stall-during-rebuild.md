# Bug: ordinary batches on shards stall during a rebuild

Status: open

Found by an independent tester of the shard fixes (a model). Each node had one core. Beside 3,000 searches/s and the rebuild of another collection's graph,
a batch of 64 searches for 10 hits took about 850 ms instead of 13, and one of 256 took 4 s. Release 0.2.0 does not have this bug.

**Cause.** On a busy node, [a batch of over 16 searches has the idle priority](large-k-batches-fail-sharded-searches.md), which is below that of the indexer.

**Why it stayed open.** Two attempts gave that priority only to batches for many hits. Both ended the stall at 64 searches. But four clients with batches just below
the threshold then failed single searches at 5,000 a second, which is worse, so both were undone.

| Idle priority | Batches | Single searches that failed |
|---|---|---|
| Over 16,000 hits | 160 × 100 hits | 6% to 18% |
| Over 1,000 hits | 100 × 10 hits | 5% and 8% |
| Over 16 searches (kept) | 160 × 100 hits | None in three runs |

A fix needs a share of the CPU for batches that single searches can preempt but the indexer cannot.

**Partial fix.** In the [scheduler](../decisions/serving/scheduler.md), batches and rebuilds are separate classes with equal shares.

**Why it is open.** With 150,000 rows to rebuild, the first 2 of 32 batches still got `OVERLOADED` within their 500 ms. We infer that an eighth of a core is too little for 256 searches.

**The rebuild is probably no longer the cause.** A developer (a model) timed the script's batches on the release build of 07addaee. Every second batch, including the first, had no `timeout_ms`. None failed.

| Run | First batch | Second | Later ones |
|---|---|---|---|
| With the rebuild | 596 ms | 309 ms | 161 to 278 ms |
| With the rebuild | 657 ms | 421 ms | 153 to 227 ms |
| Without it | 514 ms | 309 ms | 141 to 195 ms |

What remains is a missed latency target: the first batches on a collection take up to three or four times as long, for a reason that was not found, and a `timeout_ms` of 500 stops them.

**Tests.** `tests/known_bugs/timing_dependent/large_batches_stall_during_rebuild.py`, expected to fail.
The partial fix has `a_rebuild_with_many_threads_does_not_starve_bulk_requests`, `a_step_is_charged_for_the_threads_of_its_pool`.
`benchmarks/faults/isolation.py --shards 2 --rebuild` measures the latency.
