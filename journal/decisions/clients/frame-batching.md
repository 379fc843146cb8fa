# One rule for the size of frames

This supersedes the linger of [client-coalescing.md](client-coalescing.md), and the tick of [shard-search.md](../shards/shard-search.md).

## Problem

Three mechanisms timed a stream's frames: the client's linger of 1 ms, an index node's tick, which also held responses, and an interval
that nodes requested from their clients. The last two overrode the first, so a busier node could get more frames. On virtual machines an
exchange of frames costs 110 to 420 µs outside the process, and a linger of 4 ms halved that CPU time under the reference workload.

## Design

Only the sender's linger remains, at 4 ms by default. A frame leaves at once if requests were left out of the one before, or if that held the
only request in flight. Responses are never held.

The longer linger exposed two faults of the trial that recognizes callers who wait for each response:

- A sequential caller would start a trial after 128 requests, and then wait 4 ms for each of the next 100. Hence the rule on a lone request.
- Only the first window was compared with the rate before it. Waiting callers that took over from an open loop stayed at one frame in
  4 ms. Every window is now compared with the previous one.

## Alternatives

One replica with 300,000 rows on 2 cores, at 12,500 searches/s and 2,500 writes/s from three connections, in alternating runs:

| Rule | Cores of the process | Search p50, ms |
|---|---|---|
| Linger of 4 ms, with the trial | 0.86, 0.91, 0.90 | 4.5 to 4.8 |
| Linger of 1 ms, with the trial | 0.97, 1.00, 0.96 | 2.0 to 2.1 |
| No trial: send when the last frame is answered, or after 4 ms | 1.18, 1.25, 1.18 | 0.8 to 1.1 |

The third rule is Nagle's, a patch of two lines that was not committed. A node answers so soon that its frames stay small. So the trial stays.

## The coordinator's throttle stays

We expected that routed searches had made it redundant. Without it, shards shed subqueries like other reads. On-time searches a second on three
shards with hash placement and 400,000 rows, alternating:

| Case | With the throttle | Without |
|---|---|---|
| One core for each shard, 25,000 offered | 14,200; 13,300; 13,600 | 9,300; 11,300; 9,600 |
| The same, 50,000 offered | 13,300; 10,700; 7,600 | 13,500; 10,400; 9,400 |
| One core for all shards, 16,000 offered through the log node | 6,700; 6,300; 6,300 | 800; 1,100; 1,200 |

## Fault benchmarks

After these changes, on 8 cores, one run each: `lag.py` with 4 replicas at 8,000 searches/s had no failure and a search p99 of at most 10.4 ms.
`minority_loss.py` with 3 had none and 6.7 ms. `overload.py` with the Rust client kept 101% of 40,900 searches/s on 2 cores.
