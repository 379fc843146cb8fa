# Runs on separate machines

Twelve 4-core VMs in three zones, with TLS and a round trip of at least 2 ms. Their traffic passes
through a user-space overlay network that takes 0.4 to 0.8 of a node's cores at the full load, and identical nodes differed
by 1.6 times in CPU for the same work. Each line is one run.

## Toward the full load: not reached

| Attempt, at 150,000 searches/s and 30,000 writes/s | Search p99 | Write p99 | Cores a replica |
|---|---|---|---|
| One load machine, which saturated | 198 ms | 301 ms | |
| Three load machines, first partitioned index | 155 ms | 145 ms | 2.3 to 2.8 |
| Tuned index, calibration on a budget, 2 s of warm-up; windows after the first, by load machine | 23 to 41 ms | 45 to 63 ms | 1.6 to 2.7 |
| The same with 12 s of warm-up and half the client's linger | 39 ms | 68 ms | |
| Default linger, and no reads on the leader | 51 ms | 42 ms | |
| Three followers lagging by 2 s | 176 ms, 1.9% failed | 79 ms | |

In the third run, the threads that serve requests took 1.3 to 2.2 cores, the indexer 0.2, and the log
with apply and fsync 0.15 to 0.2 (0.35 on the leader). Searches are the whole gap to 1.5 cores. Their
scans stall on memory; see [partitioned-search.md](../indexes/partitioned-search.md).

Writes miss because the leader also serves a full share of searches: without them the median write
fell from 32 to 23 ms.

## A second set of machines: still not reached

These VMs were slower: the first build, which had passed 120,000 + 24,000, failed it with a p99 of
147 ms. `/proc/stat` showed why. Hosts took up to 1.3 of a replica's 4 cores and 2 of a load machine's 8,
changing by the minute. We replaced four VMs, which helped only for a while. The overlay is a process and
competed with the server as an equal scheduler group, so later runs lowered the server's group.

| Attempt, at 150,000 + 30,000, each on top of the last | Seconds | Search p99 | Write p50, p99 | Failed |
|---|---|---|---|---|
| Start | 20 | 160 ms | 49, 121 ms | 1.5% |
| Routing by queue and by writes ([client-routing.md](../clients/client-routing.md)) | 10 | 47 ms | 37, 76 ms | 0 |
| Batches of 4 ms, inline apply, thread priorities, a shorter tail | 20 | 59 ms | 24, 58 ms | 0 |
| Cheaper calibration and scans; the first three windows | 30 | 56 ms | p99 77 ms | 0 |
| The same run in full | 200 | 124 ms | 33, 170 ms | 2.3% |

Short runs look better than the steady state. In the long one, the indexer rose from 0.25 core to 0.55 and to 0.44 in two
periods, and most shedding falls in them or where the hosts took more.

**The limit is CPU.** The overlay, the kernel and the host leave a replica about 2.2 cores. The log and the
indexer take about 0.65, so 12,500 searches/s may cost 125 µs each, including protocol and hedges; they cost
about 128. In a profile of the leader at the start, distance kernels had 20% of all samples, the overlay 10%, and
exact scoring, the allocator and the scanner with the centroid search 5% each. With three replicas lagging or a
zone down, the rest answered 119,000 searches/s. Passing those needs about 80 µs a search on these VMs.

**768 dimensions.** One TCP connection between two VMs carried 42 to 52 MiB/s with BBR or Reno, and four
52 to 127. That allows about 20,000 writes/s, as the first machines committed. These committed all of 12,000,
but only 9,700 of 30,000; we did not find out why overload lowers the rate. One replica also ran its searches
in the pool for expensive reads throughout, and the clients routed around it.

## Log replay

A replica returns to a leader that has kept the whole backlog, while the others carry 60,000 to
72,000 searches/s.

| Version | Backlog | Serving after | Rows inserted into the index |
|---|---|---|---|
| Indexing during replay | About 20M writes, 5.7 GB | 68 s | 10.8M |
| Indexing paused while over 15 s of replay remain | 20.4M writes | Not within 220 s | |
| The same, with rare reclamation (kept) | The remaining 70% of that | 35 s | 3.05M |

The first version indexed rows that later entries superseded, so its work grew with the backlog.
Pausing the indexer looked like a safe fix and passed its test. On the cluster it cut replay to about
the rate of new writes: with nothing else to do, the indexer ran reclamation rounds back to back, and
each made a pass over a 3M-row backlog under the lock that apply needs. In the last row, a round
waited for 500,000 expired rows while paused. An [incremental discard](../shards/change-stream.md#discarding-from-a-long-backlog)
has since replaced that.

On the second set of machines, the whole backlog of 20.2M writes and 5.9 GB then took 135 s, with 3.03M rows
inserted and 40% of the CPU idle. A plain TCP stream between those VMs was no faster. On one machine, 20.0M
writes took 45 s. A replica that is far behind could choose a state transfer (32 s here) even when the log
is retained, or read from several followers. Neither was built, because the default retention already leads to a transfer.

On a third set of VMs, one connection carried 200 MB/s, so the plan to stripe the log over several was dropped. There, 15.1M writes
took 51 s while the others served about 67,000 searches/s. The apply thread used 30 s of CPU time, so it is now the limit: 2 µs a write,
against 1.2 on a machine that replayed 13.9M writes in 26 s. Checkpoints took another 10 s, and are the next thing to defer.

## 768 dimensions at 30,000 writes/s

**Why overload lowered the rate.** Entries are relayed from 256 KiB, and 4 ms of these writes are about 280 KiB. As soon as the write
limit cut the rate, the entries fell below the threshold and the leader sent 11 copies: 9,700 × 2.3 KB × 11 is 245 MB/s. That kept the
entries small for good. We found this by arithmetic, after the interval had been cut from 10 ms without a look at the threshold.

**The roofline.** Between idle VMs of the third set, one connection carried 200 MB/s, and one VM sent 450 MB/s to three others or 570 to
eleven. The leader must receive 70 MB/s and send 210, and it writes 140 to its disk. At 16,700 writes/s its profile was: I/O threads
17%, the overlay 12% and its kernel workers 7%, the indexer 9%, the log 8%, calibration 7%, checkpoints 5%, apply 4%, and 24% idle.
No function had over 6%. Without calibration that is 165 µs a write, so 30,000 need 4.9 of its 4 cores.

| Attempt, one run each | Offered | Committed | Write p99 |
|---|---|---|---|
| Before, on the second set of VMs | 30,000 | 9,700 | 655 ms |
| Relay every entry while the log grows by 16 MB/s (kept, at 20 MB/s) | 30,000 | 16,700 | 4,063 ms |
| The same | 20,000 | 14,300, twice | 193 and 205 ms |
| CUBIC instead of BBR, whose window follows the idle round trip | 20,000 | 16,800 | 163 ms |

At 14,300 a second, a follower acknowledged a direct entry after a median of 18 ms and a relayed one after 24, of which fsync was 1 to 2.
The write limit then holds the rate, although the leader has a core idle. CUBIC is Linux's default, so nothing was changed for it.
The threshold rose to 20 MB/s because 56,000 writes/s of 64 dimensions crossed 16, and that run had few writes on time.

## A mistake in the method

The first power-loss run reported 145,093 violations from `bench`, while the history checker beside it
reported none. Another `bench` had still been writing to the same collection while this one read its
starting state; the examples in its report were all committed in that interval, before the first
fault. The run was repeated on a new cluster with one writer, and both reported none.

Ten later fault runs passed with no fault injected, because the replicas' side of the script was still
waiting in an earlier run. They were discarded, and the published cases were run again.

It happened again with three runs on the third set, which showed a write gap of 0.05 s. A machine that misses a run's start now says so and skips it.
