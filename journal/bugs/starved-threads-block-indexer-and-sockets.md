# Bug: on busy cores, the indexer and the I/O threads wait for threads of a lower priority

Found by `sharded_cluster_keeps_promises_through_heavy_reads_and_space_limits`, whose nodes were never all ready and responsive at once.
A developer (a model) ran three copies on two cores. Two of six runs failed, and the others took 322 to 353 s. One copy of a shard had a backlog of 30,000 rows, and its watermark was 90 s old.

**Cause.** Three priority inversions. Rayon and `parking_lot` call `sched_yield` while they spin, and on the test machine's kernel each call cost the thread its turn, so an inversion lasted far longer than the nice values suggest.

| Thread | What it waited for | Fix |
|---|---|---|
| `indexer` | Its pool, which ran for 20 ms in 10 s. [The rule that avoids a slow pool](../decisions/shards/linear-scaling.md) applied only from 100 searches/s, which a starved node does not reach. | The rule always applies. |
| `indexer` | Every thread of that pool, twice in each step while any index was being built, only to charge their CPU time. | It does so only around a batch that uses the pool. |
| `io-N` | The lock of the queue of costly reads. A worker was notified under that lock, so it could be handed the lock before it had a core. About 400 of 403 sampled yields of `io-0` were on that lock. | The worker is notified after the lock is released. |

**Tests.** `a_backlog_does_not_wait_for_a_pool_of_one_thread` and `the_build_of_a_small_index_does_not_wait_for_the_pool`. The third fix has no deterministic test, because `parking_lot` hands a lock over at random times.
Under the same load, 3 of 9 runs still failed with the first two fixes, each on a status request without an answer. With all three, 6 of 6 passed, in 130 to 138 s.

**Cost.** An idle node with a pool of one thread indexes new rows at the priority of replication, as a serving one already did. A load without searches now also leaves its pool for 1 s
after a batch that was slower than one thread. The effect on the rate of a load was not measured. The pool's work on the saved image of a new text index is paced as `ingest`, not `maintenance`.
