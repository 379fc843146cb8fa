# Keeping costly requests from delaying others

## Problem

A read kept its thread until it ended. Four abandoned batches of exact searches made a count of 10 rows wait 8 s. A read was classed
as cheap or expensive from its request, which does not show the size of the attributes that it parses or copies. Eight uploads filled the
one payload budget, and the next frame over 64 KiB ended its whole `Multiplex` stream. Sockets that sent nothing were not counted,
and used up the log's file descriptors. [staged-writes.md](staged-writes.md) covers the cost of applying writes.

## Design

- **Cost is measured.** Long loops call `yield_thread`. A cheap read that outlasts 2 ms starts again on a worker. An expensive one keeps its
  thread, the pool starts another, and it continues under two fair semaphores: one for its collection and one for the cores.
- **A read stops** at its next yield when its caller has left, or when a `timeout_ms` that it set has passed. The default timeout stops
  nothing: the manual defined it as a wait, and plain HTTP programs run exact searches for longer than 1 s.
- **Payloads over 1 MiB** have their own budget and threads. A stream waits for its whole frame's budget, because streams that each held
  a part would deadlock.
- **A connection is pending** until its first request or the end of its peer handshake, and the oldest pending one is closed at the limit.
  Refusing the newest would have kept out peers.

Considered and not built:

| Option | Why not |
|---|---|
| `SCHED_IDLE` for long reads | They would starve on a busy machine, also while they hold a lock |
| Resumable scans instead of suspended threads | Every filter strategy would become a state machine |
| One queue of long reads | Beside 32 reads of one collection, another's would get 1/33 of the turns |
| Turns of 2 ms within a collection | Under overload all of its reads would finish late, instead of some |

## Measurements

`benchmarks/faults/isolation.py --replicas 1 --rows 1000000 --search-rate 15000 --duration 10`: one node on four cores, with 3,000 writes/s.
That uses about 1.3 cores; the passing rate was not measured. Cells give the p99 of searches and of writes in ms, and any failures,
while 32 HTTP clients repeat one request to other collections. One run each, while other cores of the machine were busy.

| Request | Preemption and budgets (5833511) | With bulk priority | With yields in filters |
|---|---|---|---|
| None | 14, 13 | 11, 11 | 6, 8 |
| 256 exact searches | 24, 19 | | 11, 14 |
| 256 searches for 1,000 hits | 330, 24; 0.8% | 36, 23 | 16, 15 |
| 500 alternatives that match nothing | 346, 30; 6.4% | 56, 29 | 22, 16 |
| A count with 10,000 excluded values | 553, 47; 1.5% | 42, 34 | 50, 35 |
| A filter on 60 KB attributes | 13, 11 | | 13, 13 |
| 1,000 hits of 60 KB | 987, 194; 45% | 276, 49 | **107**, 42 |
| 10,000 vectors of 4,096 dimensions | 455, 43; 0.3% | 30, 20 | 31, 23 |
| 24 MB of upserts | 950, 83; 26% | 145, 35 | **89**, 44 |
| 10,000 upserts | 791, 91; 16% | 489, 61; 3.1% | **143**, 43 |
| 10,000 updates of long vectors | 28, 30 | | 17, 31 |
| A delete by 500 alternatives | 15, 28 | | 11, 34 |

The columns do not isolate one change each. The second also has 44a0f4d, before which a saturated I/O thread was measured as idle.
The third also has the trained index.

- Preemption alone was expected to suffice, and did not. *Bulk priority* lowers long reads and bulk parsing from nice +8 to +16, and moves an
  HTTP/1.1 connection to a thread of that priority while it carries over 1 MiB.
- The first yields were only in exact scans. A profile showed the search with 500 alternatives inside the reranker, where four workers ran
  on after their clients had left.

## What remains

- Three cases exceed 50 ms, without failures. During the 10,000 upserts, the indexer's pool uses all cores at a higher priority than the
  I/O threads. The other two were not profiled.
- Bulk payloads over HTTP/2 stay on the I/O threads, and were not measured. Neither was a sharded cluster.
- A shard's part of a search continues if the coordinator's caller leaves, unless `timeout_ms` was set.
- In the three slowest cases (exact batches, and searches and deletes with 500 alternatives), none of the 32 costly requests finished in time.
