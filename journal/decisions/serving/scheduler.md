# One scheduler, with shares instead of the idle class

This supersedes the priorities of [read-isolation.md](read-isolation.md). Its preemption and its turns among collections stay.

## Problem

A thread's priority gave work neither a minimum nor a maximum. In Linux's idle class, bulk work starved beside a rebuild or another
program, and still exhausted a CPU quota. Seven open bugs came from that. On twelve machines at 1M × 768, nodes also refused 1.1% of the
requests while the servers used under 5.1 of 8 cores.

## Design

`crates/scheduler/src/lib.rs` describes it. A thread pays for its CPU time afterwards, by sleeping at a yield point.

| Option | Verdict |
|---|---|
| A permit for each slice, as the design review proposed | Rejected on paper. Rayon has no hook for a thread that parks, and a holder that blocks on a disk or a lock would keep its permit. |
| One priority for all threads | Rejected on paper. Parsing 24 MB of JSON has no yield point, and the indexer [must win](overload.md) under overload. Three of the five priorities remain. |
| Fixed shares | Tried earlier, as two of four cores, and lost to the idle class. They also cannot see another node on the same cores. |
| The read queue's delay as the signal | Rejected on paper. It misses the wait before a thread reads its socket. `schedstat` includes that. |
| Charge a whole debt at once | Rejected on paper. A search of 3 ms would wait behind a parse of 100 ms. Debts are paid in turns of 2 ms. |

## Choosing the constants

One run of each setting on a 32-core machine, with six such experiments at once on separate cores. "Old" is 483b130d. The other columns give
the minimum share of bulk work, and the fraction of waiting above which the budget shrinks. The first six rows are search p99s in ms from
`isolation.py --replicas 1 --rows 300000 --search-rate 15000 --duration 10`. The others are the bugs' scripts, which 483b130d has in
`tests/known_bugs/timing_dependent`.

| Case | Old | 1/8, 0.2 | 1/16, 0.2 | **1/16, 0.08** | 1/32, 0.08 | 1/16, 0.03 |
|---|---|---|---|---|---|---|
| `exact-batch` | 19 | 27 | 24 | 23 | 23 | 23 |
| `large-k-batch` | 65 | 92 | 40 | 28 | 29 | 32 |
| `large-upsert` | 170 | 54 | 45 | 52 | 62 | 73 |
| `long-list` | 196 | 31 | 32 | 27 | 28 | 29 |
| `large-hits` | 442 | 38 | 154 | 36 | 32 | 176 |
| `many-upserts` | 102 | 31 | 44 | 32 | 48 | 56 |
| Costly requests that succeeded in those | 1,309 | 853 | 822 | 858 | 738 | 604 |
| Shards, batches for 10 hits: other requests that failed | 29% | 1.9% | 0.9% | 0 | 0 | 0 |
| The same for 1,000 hits | 9.0% | 5.7% | 3.2% | 1.3% | 0 | 2.3% |
| The same beside rows of 60 KB | 19% | 48% | 25% | 18% | 47% | 45% |
| A large write beside a busy loop, s | Over 8 | 0.6 | 0.8 | 0.4 | 0.5 | 0.5 |
| p99 under an emulated quota of 0.25 cores, with a `cpu.max` | 3,207 | 11 | 16 | 28 | 15 | 18 |
| The same without that file | 2,620 | 531 | 40 | 40 | 54 | 74 |

The price is a third of the costly requests' throughput beside a load. The first window after loading had a p99 of 130 to 290 ms in ten of twelve runs,
with both builds and no costly request. That was not explained.

A sixteenth of one core would take about 450 ms for a batch of 256 searches, so no minimum is below an eighth of a core.

**Long rows were a priority inversion.** We had blamed the rate of the writes, and no share helped. A change stream's response over 1 MiB was encoded on the bulk
pool, behind the 32 uploads, and from 8 MiB it was sent from the bulk thread. Every search then waited for the copy's watermark.

**Bulk writes** are paced by half the rate of `Ingest`. The rate of `Bulk` would have cut an ordinary batched stream of writes to a quarter of its former minimum.

## Shedding

Reading the code gave three causes. A queue that had stood for 100 ms was shed, also after a stall or behind one busy I/O thread. The overload then
lasted while one arrival in 17 found a delay of 5 ms, which is also the delay at which workers start. And one such queue refused searches on all threads.

A queue is now shed only while under 15% of the node's CPU is spare, or once it has stood for 1 s. Idle time comes from `/proc/stat`, so it accounts for the
network's own work and for other processes. The cost is that a real overload is noticed up to 300 ms later.

## Results at dc1bd723

The same machine type. The six cases above had search p99s of 27, 24, 35, 32, 38 and 30 ms, and no failure. Searches had also become cheaper meanwhile.
With `--cpu-quota 2.5`, batches gave 17 ms, but `large-upsert` **87** and the first window **71**. With `--rebuild` and 9,000 scraped collections, the p99 was 25 ms,
and one client's 23 batches all succeeded. Three nodes on two cores [still fail some searches](../../bugs/large-k-batches-fail-sharded-searches.md).

Three replicas had 37,500 searches/s and 30,000 writes/s, starting right after the load. One run each, against the parent commit 1059d278:

| | 3M × 64 on 12 cores, 60 s: before | After | 1M × 768 on 24 cores, 50 s: before | After |
|---|---|---|---|---|
| Hedges | 4,468 | 921 | 15,633 | 2,304 |
| Refused searches | 84,000 | **159,000** | 445,000 | 403,000 |
| Cores of a replica | 2.93 | **3.23** | 7.15 | 6.66 |
| Of those, `read` workers | 0.45 | **0.76** | 1.48 | 1.14 |
| Of those, the monitor | | 0.003 | | 0.005 |
| Search p99 of the last window, ms | 16 | 18 | 60 | 65 |

- The Rust client now waits twice the hedge delay while the node keeps answering other reads.
- Both builds were overloaded at first, so these runs test neither the shedding rule nor the later start of workers, which now start only if the
  backlog would outlast 10 ms. The refusals with idle cores were not reproduced.
- At 64 dimensions that overload lasted 9 s before and over 20 s after. We infer that searches cost more until calibration ends, and that the workers, which moved from
  nice 8 to 4, slowed the calibrator. It now has their priority again. The cause was [an imprecise model](../indexes/first-models.md).
- At 768 dimensions both builds refused half of the writes. The replicas shared one disk; the cause was not isolated.
- `overload.py` at a fixed 35,000 searches/s on two cores kept 39% with both builds. Over HTTP at 14,000 it kept 37% before and 33% after. Neither rate was checked to pass.
