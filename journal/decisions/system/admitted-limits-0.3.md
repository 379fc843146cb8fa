# Reproducing the limits that were documented after failing runs

All runs used release builds on 8 cores of a 32-core VM whose other cores were busy. Each figure is one run. None broke a consistency promise.
Latencies are the p99 of searches and of writes, in ms.

## 200 s at 768 dimensions: not reproduced

Three replicas, 120,000 × 768 rows, 8,000 searches/s and 10,000 writes/s:

| Seconds | Latencies | Slowest write | Failed |
|---|---|---|---|
| 30 | 11, 25 | 70 ms | 0 |
| 200 | 8, 28 | 121 ms | 0 |

One window of 20 missed the target, with a write p99 of 93 ms. Each replica received 6 GB of vectors while all data directories together stayed under
4.4 GiB, so checkpoints and compaction kept up; we did not count them. The [failing runs](../log/striped-replication.md) had twelve machines, 1M rows and
three times the write rate. That load is still unverified.

## Costly requests beside cheap reads: starved only by another process

One node on 2 cores, with 300,000 rows and a fifth of the search rate in writes. Four clients each repeated one request to 200,000 other rows, with
a `timeout_ms` of 5,000. Cells give the slowest response in ms.

| Searches/s | 128 searches for 100 hits | Exact search | `get` of 10,000 ids | 10,000 upserts |
|---|---|---|---|---|
| 500 | 700 | 14 | 152 | 300 |
| 15,000 | 713 | 99; 1 of 19 refused | 459 | 280 |
| 80,000; 59% of that load failed | 1,810; 9 of 11 refused | 109; 18 of 20 refused | 641 | 906 |
| 600, and a busy loop on each core | 5,145; 1 of 2 timed out | 299 | 1,224 | 1,901 |
| 2,000, and a busy loop on each core | 5,984; timed out | 356 | 7,008 | 7,027 |

The last two requests ended only with the busy loops. That is [open](../../bugs/busy-machine-starves-costly-requests.md).

## Searches beside costly requests: reproduced

`benchmarks/faults/isolation.py` with 500,000 rows, 300,000 in its collection `many`, and two added cases. All nodes shared 4 cores.

| 32 clients repeat | One node, 15,000 searches/s | Two shards, 10,000 searches/s |
|---|---|---|
| Nothing | | 13, 8 |
| 256 searches for 1,000 hits | | 399, 194; **4.8%** failed |
| 1,000 hits of 60 KB | 18, 15 | 45, 63 |
| 400 upserts of 60 KB | 37, 23 | 1,024, 358; **24%** |
| 10,000 upserts | 17, 18 | 979, 171; **44%** |
| 10,000 upserts to one of 16 collections | 381, 39; **10%** | 1,040, 59; **26%** |
| A delete by filter, of 300,000 rows the first time | | 12, 34 |

Fixed: [writes to many collections](../../bugs/bulk-writes-to-many-collections-add-up.md) and [unpaced writes to shards](../../bugs/sharded-bulk-writes-are-not-paced.md).
Open: [large batches, long rows and shared cores](../../bugs/costly-requests-fail-sharded-searches.md).
[Abandoned subqueries](../../bugs/abandoned-search-runs-on-shards.md) and [deletes of millions of rows](../../bugs/large-delete-fails-sharded-searches.md) were fixed earlier, and not rerun.

## Forwarded reads of two API keys: not reproduced

A log node charges all forwarded responses to one key. For 15 s, 48 clients of one key repeated a `get` of 60 MB through an index node, on 4 shared cores.
All 105 reads of 120 KB with another key succeeded. We did not check whether the log node reached its limit, and did not try many index nodes.

## Overload over HTTP: no stall

The command in [the earlier measurements](earlier-measurements.md#faults-on-twelve-machines), with 300,000 rows, found a passing rate of 10,768 searches/s. At twice that, 152% of the rate in searches and
196% in writes were on time. Every failure was a search with `OVERLOADED`, the slowest write took 145 ms, and latencies recovered in 1 s.
The earlier runs with 48% and 40% had higher passing rates, so this run does not replace them.
