# Bug: batches with a `k` of 1,000 make other searches on shards fail

Status: open

Found by a developer (a model) who [reproduced the documented limits](../decisions/system/admitted-limits-0.3.md). Three nodes shared two cores and had 5,000 searches/s,
while 32 clients repeated a batch of 256 searches on another collection.

**Cause.** Without shards, a large batch is one long read of low priority. A shard saw only its subqueries, each too short to count as long. Hundreds of them
filled the queue of the ordinary reads, which then shed both.

**Partial fix.** From cluster version 3, a coordinator marks the subqueries of a batch of over 16 searches. A shard gives them their own queue and workers, at the priority of long reads.

| Where the subqueries run, on an overloaded machine | Other searches that failed |
|---|---|
| Among the ordinary reads | 46% |
| On the workers of expensive reads | 7% |
| Among the ordinary reads, two at a time for each coordinator | 2% |
| On their own workers, at nice 16 | 7% |
| In the idle class while the node admits 1,000 reads a second | 2% to 8% |
| Also while it gets as many ordinary subqueries from other nodes (chosen) | None in four runs |

**Cost.** Each such subquery changes threads, and a node has two more pools. If other work saturates the cores, these batches are slow, and can get `OVERLOADED`
or `NOT_READY`. [Batches with a small `k`](costly-requests-fail-sharded-searches.md) can still fail other searches.

**Why it stayed open.** An independent tester of the last fixes (a model) still saw up to 6% of the searches fail, against 33% on 0.2.0.

**Later partial fix.** The [scheduler](../decisions/serving/scheduler.md) replaces the idle class, and paces the subqueries by how long the I/O threads wait for a core.

**Why it is open.** With three nodes on two cores, 0, 0, 0, 0.5% and 4.9% of the requests still failed in five runs.
Each node claims its minimum share of both cores, and a coordinator's decoding and merging are not paced.

**A later analysis, without a fix,** is in the [related entry](costly-requests-fail-sharded-searches.md). In 4 of 6 runs, 6 to 17 of the batches themselves got status 503.
Its message was not recorded, and four further runs that would have recorded it had none.

**Tests.** `large_k_batches_fail_sharded_searches.py` in `tests/known_bugs/timing_dependent`, expected to fail.
The partial fix has `bulk_work_gives_way_to_another_node_on_the_same_cores`, `long_reads_and_short_batch_subqueries_are_charged_to_the_bulk_class`, `a_shard_runs_a_large_batch_on_its_bulk_workers`.
`benchmarks/faults/isolation.py --shards 2` measures the latency.
