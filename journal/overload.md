# Overload: keeping the queue where it can be seen

## Problem

At twice the passing rate, on-time answers must stay above 80% of that rate. The first version
collapsed instead: 12 replicas that passed at 25,000 searches/s answered 14,600 at 40,000, with a p99
of 2.8 s. Four separate queues turned out to be invisible to the code that sheds load.

## Design

A cheap read runs on the I/O thread that received it, because a hand-off costs about as much as a
search. When that thread falls behind, reads go to a worker pool with an explicit queue, which sheds
by controlled delay: a job that waited over 10 ms is refused once every job of the last 100 ms has.
A fixed limit on the queue's length was rejected because a search costs from 20 µs to many
milliseconds. Workers run at a lower priority, so that the log and the indexer keep up. That has a
cost on a machine whose cores other programs saturate: the workers starve first, and reads are shed.

## What failed

1. **Spilling by share of time.** Reads left the I/O thread when they took over 75% of it. With cheap
   searches, decoding and writes take more than the other 25%, so the thread saturated first and the
   queue grew in HTTP/2 buffers. At 40,000 searches/s on 1,000 rows, 192 a second were answered while
   the pool idled. Reads now spill when the thread's runtime has not parked for 10 ms
   (3 ms at first; see [search-in-process.md](search-in-process.md)).
2. **Tokio's cooperative budget.** A stream collected at most 128 finished requests in a poll, but
   started as many as fitted in a millisecond. Once behind, it stayed at its limit of 4,096 in flight,
   and even writes waited for seconds. This was bistable: a steady 40,000 searches/s ran well, and a
   step to 44,000 did not. Collection now runs outside the budget.
3. **The log's queue was bounded in bytes.** Offered 90,000 writes/s, twelve VMs kept committing about
   75,000, but behind a standing queue of 4 to 6 s, so 93% timed out. Admission is now bounded by
   delay; see [log.md](log.md).
4. **The client sent without limit.** See [client-coalescing.md](client-coalescing.md).

The second fix by itself, on one replica with 2 cores and 500,000 rows that passes 16,000 searches/s
and fails 22,000, during a 10 s step to 44,000 with writes at a fifth of that:

| | On-time searches/s during the step | Write p99 after its first second | Runs |
|---|---|---|---|
| Before | 5,000 to 9,000, mean 7,000 | 1,253 to 4,260 ms | 1 |
| After | 9,000 to 22,000, means 13,900 and 16,400 | 23 to 34 ms | 2 |

## On twelve machines

Four-core VMs that pass 120,000 searches/s and 24,000 writes/s, during 10 s at twice that. One run each.

| | On-time searches/s | On-time writes/s | Recovery |
|---|---|---|---|
| I/O threads at the log's priority, 10 ms batches | 142,000 | 2,600, and 30% refused | 1 to 2 s |
| I/O threads below the log and the indexer, 4 ms batches, fewer reads on the leader | 106,000 | 10,900, none refused | 1 s |

The second version commits all 48,000 writes/s, which every replica must index, so less is left for
searches. Writes are on time at only 45% of the passing rate; searches and writes together at 81%.

**The indexer must win.** In a run between those two, on-time searches fell to 50,000 to 68,000 a second.
The indexer shared its priority with four I/O threads and waited longer than it ran. We infer that the
tail filled and made every search dearer. I/O threads now add 4 to their nice value, and read workers
and the calibrator 8.

These scheduler settings were tried on running servers at 120,000 to 140,000 searches/s. Waiting is the
leader's time in the run queue, in seconds per second.

| Setting | Indexer waits | Log waits | Search p99 |
|---|---|---|---|
| Workers +5 (before) | 0.19 to 0.27 | 0.34 to 0.42 | 37 to 150 ms |
| I/O +5, workers +10 | 0.16 to 0.24 | 0.34 to 0.39 | 32 to 96 ms |
| The same with time slices of 4 and 6 ms | 0.15 | 0.32 | 113 and 154 ms |
| Workers in `SCHED_IDLE` | 0.15 | 0.35 | 34 ms |

The latencies mostly show the noise of the hosts. We expected the log to stop waiting, and it did not,
even with idle-class workers; so our own threads are not what it waits for. `SCHED_IDLE` was dropped
because any other program would starve the workers.

## What remains

Plain HTTP does not hold its rate. Refusing a request costs the server about 50 µs of parsing and
system calls, more than a third of answering it. On the same 2 cores, a step from 8,000 to 28,000
searches/s left almost no answer on time, and the node recovered within 4 s of its end. Shedding before
the body is parsed, or limiting connections, has not been tried. TLS handshakes no longer add to the
collapse; see [lag-handling.md](lag-handling.md).
