# Overload: keeping the queue where it can be seen

Status: superseded in part by [read-admission.md](read-admission.md)

The hand-off to a pool's queue is superseded by [read-admission.md](read-admission.md).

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

Spilling, in the first item, is superseded by [one queue for cheap reads](read-admission.md).

1. **Spilling by share of time.** Reads left the I/O thread when they took over 75% of it. With cheap
   searches, decoding and writes take more than the other 25%, so the thread saturated first and the
   queue grew in HTTP/2 buffers. At 40,000 searches/s on 1,000 rows, 192 a second were answered while
   the pool idled. Reads now spill when the thread's runtime has not parked for 10 ms
   (3 ms at first; see [search-in-process.md](../indexes/search-in-process.md)).
2. **Tokio's cooperative budget.** A stream collected at most 128 finished requests in a poll, but
   started as many as fitted in a millisecond. Once behind, it stayed at its limit of 4,096 in flight,
   and even writes waited for seconds. This was bistable: a steady 40,000 searches/s ran well, and a
   step to 44,000 did not. Collection now runs outside the budget.
3. **The log's queue was bounded in bytes.** Offered 90,000 writes/s, twelve VMs kept committing about
   75,000, but behind a standing queue of 4 to 6 s, so 93% timed out. Admission is now bounded by
   delay; see [log.md](../log/log.md).
4. **The client sent without limit.** See [client-coalescing.md](../clients/client-coalescing.md).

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

## Plain HTTP, and writes behind searches

These runs used 500,000 rows on one machine whose other cores were busy. Two cores passed from
under 8,000 to 13,000 HTTP searches/s, changing by the minute, so only large differences mean anything. Each figure is the
on-time rate during 10 s at twice a base rate, as a share of that base rate. "Before" is c6f6e53 or a few commits later, and
"kept" also has other changes of the same half hour.

### A fifth queue

The probe task is superseded by [one queue for cheap reads](read-admission.md).

With HTTP/1.1, each waiting request is a runnable task of an I/O thread. That thread parsed every one and handed it
to the pool, which then shed it. The pool's queue stayed at 10 ms while the run queue and the client's
queue for connections grew past the timeout. A probe task now measures the run queue, with the same controlled-delay
rule, and a search is refused after its body is read and before it is parsed.

One replica on 2 cores, base rate 10,000 searches/s and 2,000 writes/s:

| Variant | Searches | Writes | Runs |
|---|---|---|---|
| Before | 25% | 44% | 1 |
| Probe, refusal at the pool's entrance, no inline read while the pool sheds | 46% | 125% | 1 |
| Probe and refusal at the pool's entrance | 81%, 50% | 150%, 126% | 2 |
| Probe, and every read inline | 84%, 109% | 183%, 179% | 2 |
| Kept: the third, with reads inline while the probe sheds | 149% | 189% | 1 |

We expected that keeping searches off the I/O threads would protect writes. It lost instead: under overload, a
hand-off takes CPU time that nobody has. Running every read inline would give up the pool for streams.

Later runs, alternating:

| Base rate | Did it pass just before? | Before: searches; writes | Kept: searches; writes |
|---|---|---|---|
| 10,000 | Yes, and so did 13,000 | 168%, 168%; 197%, 186% | 106%, 167%; 176%, 196% |
| 12,000 | Yes, and 14,000 failed | 0%, 0%, 3%; 0%, 1%, 12% | 50%, 50%, 121%; 134%, 127%, 182% |
| 13,000 | Not measured; 16,000 had under 10% on time | 0%, 0%, 0%; 0%, 0%, 1% | 10%, 8%, 11%; 60%, 38%, 22% |

Only the middle row is at twice the highest passing rate. The collapse is gone there, but searches reached 80% in one run of three.
Searches and writes together reached 64%, 63% and 131%.

**The roofline.** A refusal still costs about 50 µs, against 130 to 150 for an answer; we had wrongly put that down to parsing.
The profile is flat, and about half of it is the kernel's TCP path. Answering 0.8 and refusing 1.2 times the
passing rate therefore needs about 1.2 times the CPU of that rate, before the doubled writes. The target holds only if the
passing rate leaves that much idle. The same cost makes the decline steep: at a steady 14,000, the kept
version had 82% and 35% on time, and the earlier one 94% in one run. At a steady 13,000, it passed three of three runs
and the earlier one two.

### Why writes lose

They are late, not shed. To give three 1-core replicas the write share of twelve, these runs send 0.8 writes for
each search. In overload, the leader's I/O thread is always runnable and gets 0.4 of its core; the read
worker is runnable for 0.7 and takes up to 0.2. Writes wait in the stream behind searches, before the log's admission limit can
see them. The indexer waited only 0.04 s a second and no write was refused, so its backpressure is not the cause.

A stream now starts its writes first. While the pool sheds, a search is refused at once if the oldest queued one
has waited 5 ms, which halved the workers' wait for a core. Base rate 17,000 searches/s and 13,600 writes/s:

| Variant | Searches | Writes |
|---|---|---|
| Before | 79%, 117%, 161%, 186%, 189%, 72% | 162%, 198%, 200%, 194%, 200%, 98% |
| Writes first, and the probe | 122%, 170%, 80% | 151%, 200%, 179% |
| With refusal at the pool's entrance too | 108%, 70%, 152% | 190%, 197%, 195% |
| Kept | 176%, 165%, 175% | 200%, 191%, 199% |

Writes stayed at 190% or more in the last six runs, but the noise is as large as the gain. Keeping reads off the I/O
threads lost here too: at a base of 16,000, searches fell from 118% to 66%, while writes rose from 128% to 152%.

## Late writes

The limits of this section were replaced by [one rule at the leader](../log/write-admission.md).

A third set of twelve VMs passed 140,000 searches/s and 28,000 writes/s. At twice that, all 56,000 writes/s
were committed, and between 6% and 71% of the passing rate were on time, depending on which VM led.

**The profile.** The leader had 7% of its CPU idle: I/O threads 29%, the overlay network 13%, the indexer 11%, the log 10% and read
workers 10%. A write spent a median of 5 ms in the log's queue and 24 to 37 ms until its result, but the client measured 119 ms.
The rest was in the overlay network and the leader's sockets, where the log's limit cannot see it. A write costs the leader about 70 µs
in all, so 56,000 a second need all four cores.

| Option | Verdict |
|---|---|
| Refuse writes while the leader's I/O thread has a backlog | Rejected on paper. Under a plain HTTP overload that thread always has one, and every write would be refused. |
| Send the frame's time, so that the node can measure the delay before it | Not built. It misses the way back, and a refusal still costs the leader the transfer and the decoding. |
| A fixed window of writes in each connection, as for searches | Rejected on paper. 24 connections need a window of 50 each, and one bulk loader needs thousands. |
| The log's adaptive limit, in the client too | Kept. It sees the whole delay, and its refusals cost the cluster nothing. Both limits now start at 30 ms of queueing and aim for 15, instead of 45 and 25: the client's base latency is 10 ms, so the old target left no room below 50 ms. |
| No reads on the leader while the client refuses writes | Kept, for five ready nodes or more. Of three, the reads cannot spare one. |

On-time answers a second during 10 s of overload. Each row is one run; the first three have different leaders.

| Build | Offered | Searches | Writes |
|---|---|---|---|
| Before | 240,000 + 48,000 | 156,000 | 38,700 |
| Before | 280,000 + 56,000 | 109,000 | 20,000 |
| Before, with tracing and 4 load threads instead of 3 | 280,000 + 56,000 | 120,000 | 1,800 |
| Batched reads on the I/O threads; the client's limit switched off | 280,000 + 56,000 | 139,000 | 8,200 |
| The same build and leader, with the limit | 280,000 + 56,000 | 172,000 | 20,800 |
| The same, with a write counted as 0.6 reads instead of 0.3 | 280,000 + 56,000 | 193,000 | 27,600 |
| With the limit, and no reads on an overloaded leader | 300,000 + 60,000 | 167,000; 221,000 | 39,400; 23,200 |

The limit helps searches too, because no replica indexes a refused write. The higher cost of a write was a wrong guess, and its
gain is noise: the leader served more reads than before, because the other nodes' queues weigh up to 8 times. In the last row
the leader still got 6,000 to 13,000 reads a second. The rule applied only among five *eligible* nodes, and under overload most
nodes are silent for 20 ms at a time. It now counts ready nodes.

The limit has a cost. Offered 130,000 writes/s and nothing else, ten replicas committed 75,000, which may be below what they can do.

## What remains

- The Python client and plain HTTP have no limit of their own, so their writes can still queue in the leader's sockets.
- Plain HTTP needs a cheaper refusal, or fewer connections. The first one to four seconds of an overload,
  in which the client opens up to 2,000 connections, have the fewest answers on time. TLS handshakes no longer add to the
  collapse; see [lag-handling.md](lag-handling.md).
