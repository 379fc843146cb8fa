# Keeping costly requests from delaying others

Status: superseded in part by [scheduler.md](scheduler.md)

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
| `SCHED_IDLE` for long reads | They would starve on a busy machine, also while they hold a lock. Adopted later; see below. |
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

## Low priority is not enough

Three cases still exceeded 50 ms. Scheduler statistics showed threads at nice 16 using 1.6 cores while each I/O thread waited 0.15 s for
every 0.2 s that it ran. We infer that Linux looks for an idle core when a thread wakes, finds none, and leaves the ordinary threads together on one.
Each setting below was applied to a running node; cells give the search p99 in ms.

| Bulk threads | 1,000 hits of 60 KB | 24 MB of upserts | 10,000 upserts |
|---|---|---|---|
| Nice 16, index pool at 0; three runs | 218, 373, 135 | 89, 145, 69 | 586, 631, 139 |
| Nice 19 and `SCHED_BATCH`, with the index pool | 214 | | 95 |
| The same with a longer time slice, which lets others preempt | 104 | 147 | 162 |
| Confined to two of the four cores | 61 | 70 | 154 |
| `SCHED_IDLE`, with the index pool | 38 | 20 | 24 |

So the idle class, which we had rejected, is what works, and the costly requests finish about as often. Its starvation is limited in three ways:

- Work enters it only while the node has 1,000 reads a second. An unprivileged thread cannot leave the class, so parsing has one pool for each priority.
- A bulk write runs there only until it is validated and encoded, before it takes a lock of the log or a permit.
- The index pool stays out of it, at nice 8, because every watermark waits for the indexer.

Further causes, each found in a profile or in the threads' CPU times:

| Cause | Change | Search p99 before and after, ms |
|---|---|---|
| 400,000 upserts a second took two cores in apply, indexing and checkpoints, which outrank reads. Moving the index pool to one core or raising the read workers did not help. | On a busy node, a collection's writes over 64 KiB are paced to a quarter of the cores. That halves such an import. | 449 to 541; 40 |
| Copying hits never yielded | It yields | 81; 31 |
| Planning a filter of 3.4 MB never yielded | A request over 64 KiB starts as a long read | 317 to 385; 63 |
| A refused upload was discarded on an I/O thread | The connection stays on the bulk thread | 55; 30 |
| HTTP/2 payloads stayed on the I/O threads | They move, unless their stream carries ordinary requests | 226 to 549; 19 |

A read's first time slice is now CPU time. Before, a filtered search whose thread lost its core for 2 ms started again as an expensive read.

The command above then gave these p99s of searches and of writes in ms, in one run for each `--protocol`. No request failed.

| Request | HTTP/1.1 | `Multiplex` |
|---|---|---|
| None | 10, 9 | 10, 9 |
| 256 exact searches | 10, 9 | 14, 11 |
| 256 searches for 1,000 hits | 14, 13 | 14, 12 |
| 500 alternatives that match nothing | 13, 11 | 15, 11 |
| A count with 10,000 excluded values | 18, 16 | 17, 15 |
| A search with a filter of 3.4 MB | 13, 12 | 11, 10 |
| A filter on 60 KB attributes | 12, 10 | 10, 9 |
| 1,000 hits of 60 KB | 38, 28 | **54**, 26; once such responses moved too, 19, 18 and 22, 20 |
| 10,000 vectors of 4,096 dimensions | 14, 12 | 38, 21 |
| 24 MB of upserts | 20, 23 | 19, 23 |
| 10,000 upserts | 16, 17 | 15, 16 |
| 10,000 updates of long vectors | 14, 18 | 17, 20 |
| A delete by 500 alternatives | 10, 32 | 10, 40 |

`heavy_writes.py`, with the flags in [staged-writes.md](staged-writes.md), had no failure and a search p99 of at most 21 ms. Writes had at most 35 ms,
except **56** during the delete of 2M rows.

With `--shards 2 --search-rate 10000`, three processes share the four cores. Only the first four cases were run: 8, 8; 37, 14; **174**, **93**; and 15, 30.
Three more ran while other work overloaded the machine, so that searches took 86 ms without any costly request. Large hits, 24 MB of upserts and
10,000 upserts then gave 500, 856 and 1,024 ms, with 2%, 10% and 30% failures. They need a quiet run.

## What remains

- Over shards, batches for 1,000 hits delay other requests. That was not profiled; their subqueries share a stream with ordinary ones.
- A sharded cluster's log nodes get few reads, so they do not count as busy and pace no bulk write.
- Large responses of unary gRPC and of JSON over HTTP/2 are sent from the I/O threads, and were not measured.
- Writes are paced for each collection on each node, so bulk writes to many collections or through many nodes add up.
- The commit of a delete is [linear in its rows](staged-writes.md).
- A shard's part of a search continues if the coordinator's caller leaves, unless `timeout_ms` was set.
- In the three slowest cases (exact batches, and searches and deletes with 500 alternatives), none of the 32 costly requests finished in time.
