# Why searches of text rows waited beside idle cores

This supersedes the workers of [read-admission.md](read-admission.md), and the queue of long reads in [read-isolation.md](read-isolation.md).

## Problem

One replica on 8 cores, with 3M rows of the text workload, answered 3,900 of its 12,500 searches/s on 5.6 to 6.4 cores. Their median was 310 to 480 ms.
It also failed at 6,000 searches/s, of which it answered 2,700 on 5.0 cores. Without writes, that rate had a p99 of 31 ms.

## What a trace showed

Temporary counters, which were not committed, timed each stage at 6,000 searches/s and 30,000 writes/s. The machine's other cores were overloaded, so CPU times are up to 1.7 times those of other runs.

| Stage | Measurement | Verdict |
|---|---|---|
| The I/O thread's queue | A mean delay of 330 to 480 ms, and a maximum of 1 s in every interval of 2 s | **Nearly all of the latency** |
| Workers | 1.3 ran and 2.1 waited for a core, of 8, although the queue was hardly ever empty | **Cause 1** |
| The time slice of 2 ms | 7% of the searches outlasted it. Each lost 2.3 ms, or a fifth of all search time, and started again on a paced thread. | **Cause 2** |
| The tail | Usually 130 to 560 rows and 35 to 140 µs. Full, at 2,048 rows, it took 370 to 470 µs, which doubles a search. | **Cause 3** |
| The index | 33,000 entries a search, and up to 2 million. Half of the time is the scan of 1.7 MB of codes. | The remaining cost |
| The gate | 54 of 343,000 failed searches were `NOT_READY`, in an untraced run | No |
| Searches unlike all samples, which run as reference searches | At most 2 a second | No |

1. **Workers dropped out.** A queue could request only one worker at a time. A worker that saw any such request left its own queue to serve it, and its
   request for a successor was dropped if one was pending. So slow wake-ups lowered the number of workers. The process then looked unsaturated, and in that state a queue is shed only after 1 s. It grew to 1 s, was shed, and grew again.
2. **The slice was fitted to searches of 70 µs.** The stopping rule gives hard queries more work, so at a mean of 420 µs many exceed 2 ms. From an estimated 8M rows, a fixed size limit would have sent every search to the paced threads.
3. **The indexer had no margin.** Its thread used 0.6 to 0.7 cores. A slowdown filled the tail, searches then took all cores, and the index pool, which they outrank, ran 0.02 cores while it waited for 1.1.
   [The bulk build](../indexes/bulk-build.md) changes that.

Late writes had [causes of their own](../rows/paced-purge.md), in the disk.

## Design

- The reads of one API key in one collection are a *flow*, and the executor measures each flow's CPU time a read. Above 250 µs its reads go straight to the workers, where a search has 12 ms before it starts again. Cheap flows stay on the I/O thread, as before.
- Workers share one queue, and sleep only when it is empty. An I/O thread that is behind moves its backlog there.
- Every pool has the same start-time fair queue, with a controlled delay for each flow. It replaces two kinds of pool. A queued long read now ends at its deadline.

| Option | Verdict |
|---|---|
| Only repair the requests for workers | Rejected on paper. It leaves the restarts, and searches on the I/O thread delay its writes. |
| Only lengthen the slice | Rejected on paper. In one queue in arrival order, 32 callers with reads of 10 ms would delay everyone by 80 ms on 4 cores. |
| Suspend a read instead of restarting it | Not built. It holds the other searches of its frame, and only 0.03% still start again. |
| One job for each search | Not built. Each would wake the I/O thread, which the path for cold rows pays 90 µs for. A job has up to 4 ms of searches. |
| Shed after 100 ms even if the process looks unsaturated | No difference once the workers fill the cores: 6,200 and 7,900 on time, against 6,200 and 7,300. Dropped. |
| A looser limit on the misses of long searches, by the square root of their work beyond 200 lists | 30,000 entries instead of 33,000. We had expected the long searches to hold most of the waste. Dropped. |

## Gain

The commit by itself (e2f1c777 against f0e6a261), in three alternating runs of one replica, in order. The four loads ran at once on separate cores of one machine, whose host took CPU time in the third pair.

| Load | Figure | Before | After |
|---|---|---|---|
| Text, 1M rows, 8 cores, 12,500 searches/s and 30,000 writes/s | On-time searches/s | 156; 166; 111 | **8,522; 12,367; 8,736** |
| | Search p50, ms | 397; 451; 471 | 19; 10; 17 |
| | Write p99, ms | 684; 307; 1,393 | 57; 36; 69 |
| | Cores | 5.6; 6.0; 4.1 | 7.6; 6.1; 7.0 |
| Reference, 3M rows, 4 cores, the same rates | Cores | 3.14; 2.40; 2.99 | 2.70; 2.41; 2.66 |
| | Search p99, ms | 138; 19; 375 | 23; 22; 141 |
| Plain HTTP, 1M × 64, 2 cores, 30,000 searches/s | On-time searches/s | 6,698; 7,227; 3,949 | 6,860; 9,180; 5,004 |
| `isolation.py`, `long-filter` | Search p99, ms | 40; 56; 901 | 27; 24; 147 |
| `isolation.py`, `longest-list` | Search p99, ms | 598; 54; 457 | 203, with 0.7% failures; 73; 395 |

At 3M rows, single runs answered all of 6,000 searches/s until the tail filled after 45 s, and 9,600 of 12,500 on 7.7 cores.

## What a tester found

An independent tester (a model) found no wrong answer, and two gaps in fairness beside 256 costly searches of one key. Flows used the 64 memory accounts of stored keys, so a key with the same account lost 16 of 17 searches.
Subqueries carried no key, so on shards every other key lost 8 of 8 exact searches. Flows now use the hash of the key's name, which subqueries carry. In one run of each of its scripts, no other key then lost a search.

## What remains

- **A search costs 400 to 500 µs,** so 12,500 a second need 5 to 6 cores. Its recall is 0.985 to 0.99 for a promise of 0.95, because the rule limits the predicted misses of each query to 4%, and their mean is then 1.4%.
- **Every search scans the whole tail,** although only one whose token is newer than the main structure needs it. Under load, the others could be answered at an older watermark. The reclaimer would have to keep that watermark open.
- A search for more than 10 hits is still classed as long by its size, which at 3M × 768 is from about 13 hits.
- A key with many collections gets a share for each.
- A unary gRPC search, and one that is refused at the socket, has no known collection. Only its I/O thread's overload refuses it before it is decoded.
- Costly and cheap searches of one flow are shed alike.
