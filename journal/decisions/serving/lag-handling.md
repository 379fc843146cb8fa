# Lagging replicas: waiting, rerouting, or both

## Problem

Three of twelve replicas lag by 2 s. Our clients see each node's watermark and avoid them. A plain
HTTP client behind a round-robin balancer keeps sending them a quarter of its searches, and most of
those carry a token that they cannot cover for up to 2 s.

## Options

All three were built. Commit `2212269` has the two naive ones behind `TIDEGATE_LAG_POLICY`, and the
next commit removes them, because no user would choose either.

- **Naive waiting:** hold the read until its timeout, in an unbounded queue.
- **Naive rerouting:** forward at once to the replica with the highest reported watermark.
- **Adaptive:** the gate's policy, in [gate.md](gate.md).

Twelve 4-core VMs with TLS, 3M × 64 rows, log delivery to three followers of one zone delayed by 2 s
from the first second. Round-robin HTTP at 25,000 searches/s and 5,000 writes/s, one 20 s run each.

| Policy | Search p99 in the two windows | Failed requests | Longest queue | Busiest healthy replica, against the mean |
|---|---|---|---|---|
| Naive waiting | 1,343 and 1,442 ms | 93,357 (16%) | 1,730 | 1.00 |
| Naive rerouting | 1,171 and 38 ms | 15,326 (2.6%) | 819 | 2.1 |
| Adaptive | 169 and 18 ms | 0 | 6 | 1.00 |

Waiting hurt more than the lagging quarter. Each parked request holds a connection, so the load
generator opened thousands of them, and its median for all searches rose to 524 ms.

Rerouting sent nearly everything to the leader, whose reported watermark is always the newest. It
served 105,000 searches where the others served 41,000 to 46,000. The rate was low enough for the
leader to absorb that after the first window; at the full load it would be three extra shares.

The adaptive policy's first window missed the 50 ms target because of its first second (328 ms; every
later second was at most 26 ms). Writes, which are never forwarded by the gate, were as slow in that
second, so we suspect the load generator's TLS handshakes and did not confirm it. Two earlier runs at
20,000 searches/s had windows of 35 and 41 ms with delayed delivery, and 60 and 69 ms with delayed
indexing; the second overlapped another run's setup.

With our client at 60,000 searches/s, p99 was 25 to 29 ms for both causes, nothing failed, no read
queued, and the nine healthy replicas were within 1% of each other.

## The HTTP spike was handshakes

At 30,000 searches/s, round-robin HTTP collapsed on one node, the leader: 4% of requests failed, and
its accept thread was busy throughout. An HTTP/1.1 client opens a connection for every request that
finds none idle. A slow node therefore gets thousands of TLS handshakes, which ran on its I/O threads
and slowed it further; timeouts then closed connections and kept that going.

| Handshakes on | Searches/s | Failed | Search p99 by second |
|---|---|---|---|
| The I/O threads | 30,000 | 4.2% | 901 ms, then 133 to 166 ms to the end |
| One thread of their own | 40,000 | 0.7% | 158 ms, then 42 to 53 ms from the fifth second |

One run each, with three replicas lagging. A forwarding node also waits longer for its first
connections now: until most peers have reported, at most 300 ms instead of 50. That was not measured
by itself. HTTP fails at 40,000 searches/s on these VMs even without a fault, because every request
is a packet through the overlay network. At 60% of that rate, lag causes no spike at all.

Later figures are in [the earlier measurements](../system/earlier-measurements.md#faults-on-twelve-machines).
