# One queue for cheap reads, and even I/O threads

Status: superseded in part by [why-requests-wait.md](why-requests-wait.md)

This supersedes the hand-off to a pool in [overload.md](overload.md) and the pacing in [request-cost.md](request-cost.md).
All runs used one replica with 300,000 rows on 2 cores of a busy machine. Equal runs differed by up to a factor of two.

## Problem

At 20,000 HTTP searches/s, a node refused 75% of the requests while it used 1.37 of its 2 cores.

## Changes

| Change | Evidence | Result |
|---|---|---|
| Utilization comes from park hooks (f5bf946) | Tokio publishes busy time when a thread parks, so a saturated thread can read as idle and get all connections | With the next row: 1.90 cores in use at 20,000/s, and 6,500 on time instead of 2,100. One run each. |
| Workers take jobs from the I/O thread's queue (c499a7f) | The pool had a second queue with its own controlled delay | Not measured by itself |
| Connections are reassigned when one thread is saturated and another has room (44a0f4d) | At 16,000/s one thread was 100% busy and the other 10%. We infer that a connection pool, which reuses the connection that answered last, drifts to one thread. | 9% to 15% refused in three runs, against 45% in one. The old build had 9% to 21% in the same series and 54% earlier, so the drift is occasional. |
| The I/O threads' pacer is removed (1ed4423) | It never helped framed requests | At 6,000 HTTP searches/s: 1.23, 1.19 and 1.22 cores without it; 1.23, 1.12 and 1.12 with it |

One queue for all threads was rejected on paper: an idle thread would drain it and hide another thread's backlog of unparsed requests.

## Fault benchmarks

`overload.py` with the Rust client, at twice 32,000 searches/s: on-time searches as a share of that rate.

| | Before | After |
|---|---|---|
| With [batches](batched-requests.md), the first three changes and the same index | 62% | 94% |
| Release 0.1.0 against ae43746, which also has the trained index | 64%, 79% | 146%, 153% |

`lag.py` with 4 replicas and 8,000 searches/s had no failure and a search p99 of at most 3.8 ms, before and after.

## Plain HTTP

`overload.py --find-rate` found 16,700 searches/s and kept 30% of that at twice the rate. Release 0.1.0 found 13,700 and kept 103%,
one run each. Offered a steady 32,000 to 33,000, the new build had 7,100 to 14,500 on time in four runs and the release 10,800 in one.
Writes had a p99 of 86 to 145 ms there, against 88. So the passing rate rose, and the rate under overload did not.

A refusal costs about 50 µs and an answer about 95. The target needs a refusal of about 27 µs, and a bare echo server takes 19 to 25.
A cheaper search makes the ratio worse.

We tried refusing single searches behind 10 ms of delay for 1 s after an overload, to spare its detection when it returns. Thousands on time:

| Offered | With | Without |
|---|---|---|
| 26,000 | 14.1, 18.9, 12.2 | 12.3, 11.6, 14.8 |
| 32,000 | 8.1, 9.1, 9.9 | 10.1, 7.1, 14.5 |

That is no gain, so it was dropped.

## Why the ratio varies

The 30% against 103% was no regression. In the next pair of runs the release kept 49% and the new build 46%. Two things decide the figure.

**The cost of a refusal.** With a cost R for a refusal, A for an answer and W for a write, a node that is saturated at its passing rate keeps
1 − (R + 0.2 W) / (A − R) of it at twice the load. On 300,000 rows R is about 30 µs, W 50 and A 85, which gives 27%. Anything above that is the
CPU that the passing rate left idle, so a run that happens to find a low passing rate scores high. The kernel takes 21 µs of R, a third of it to wake
the client's threads, so even a refusal with no other cost would give 52%. More rows raise A, and with it the ratio.

**Oscillation.** Counters in the queue showed that it left the overload state whenever under a third of its arrivals were refused, and then grew for 100 ms again.

| Change | Result |
|---|---|
| Refuse at the socket, before hyper parses the request (61010e2) | User time outside the index fell from 1.03 to 0.77 times the kernel's. With both builds on the same two cores at once, each offered 15,000/s: 1,300, 930, 2,230 and 2,660 on time, against 1, 3, 1,580 and 1,170. On separate cores the noise hid the difference: 5,490, 1,930 and 3,500 against 3,750, 4,820 and 4,010. Kept. |
| The overload lasts while 1 arrival in 17 is refused | At 22,000/s the p99 was 7 ms, against 65 to 100 in three other settings. One run. Kept. |
| Admit single searches behind 100 µs of queue instead of 500 | Half the median latency, and no more answers. Dropped. |
| No workers | No difference beyond the noise. Dropped. |

`overload.py --replicas 1 --node-cores 2 --find-rate --duration 10 --protocols http`, alternating on a dedicated machine. Cells give the passing rate in
thousands and the share of it on time. Writes kept 170% to 198%. The host took CPU time from the third run of the new build.

| Rows | 280ecfe | 0.1.0 |
|---|---|---|
| 3,000,000 | 10.1: 99%; 9.5: 137%; 7.3: 106% | 7.3: 172%; 8.9: 151%; 10.8: 87% |
| 300,000 | 15.3: 96%; 17.4: **48%**; 13.5: **40%** | 11.1: 131%; 11.8: 102%; 15.3: **61%** |

The target holds at the reference size and not on a small collection. The absolute rate under overload is no higher than the release's.
[frame-batching.md](../clients/frame-batching.md) covers the tick, the linger and the coordinator's throttle.
