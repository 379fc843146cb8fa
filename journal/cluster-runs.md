# Runs on separate machines

Twelve 4-core VMs in three zones, with TLS and a round trip of at least 2 ms. Their traffic passes
through tunnels that take 0.4 to 0.8 of a node's cores at the full load, and identical nodes differed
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
scans stall on memory; see [partitioned-search.md](partitioned-search.md).

Writes miss because the leader also serves a full share of searches: without them the median write
fell from 32 to 23 ms. Not tried: giving the leader a smaller share in the client's router, and a
batch interval below 10 ms. The full load with a zone down was not run.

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
waited for 500,000 expired rows while paused. An [incremental discard](change-stream.md#discarding-from-a-long-backlog)
has since replaced that.

## A mistake in the method

The first power-loss run reported 145,093 violations from `bench`, while the history checker beside it
reported none. Another `bench` had still been writing to the same collection while this one read its
starting state; the examples in its report were all committed in that interval, before the first
fault. The run was repeated on a new cluster with one writer, and both reported none.
