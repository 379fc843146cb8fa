# One queue for cheap reads, and even I/O threads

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

## Plain HTTP still misses its target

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

## What stays

The index nodes' tick, the log nodes' frame interval, the client's linger trial, the coordinator's throttle and its CPU balancing
were tuned on many machines. One machine cannot show what removing them costs.
