# Packets between log nodes, index nodes and clients

Status: superseded in part by [one-hop.md](one-hop.md)

[One hop](one-hop.md) supersedes the frame interval, the early hedges and the avoidance of slow log nodes.

This entry is reconstructed from the commits. They record each change and its reason, but no measurement, so the gain of each is unknown.

## Problem

A packet [cost a one-core virtual machine about 100 µs](shard-search.md#the-cost-on-one-core), and packets
[limited the large clusters](scaling.md). A busy index node already sent on a tick, but nothing bounded the frames that
a log node exchanged with all of its callers.

## Design

b614802 made three changes:

- A log node asks each caller for an interval between frames: 1 ms for every 10 index nodes that it serves.
- Pulls, own rows and heartbeats share one connection. Snapshots have their own.
- In a large cluster the leader's index nodes use the followers of its zone, since the leader also sends the log.

Since 322c58f a busy index node asks its clients for its interval too. `benchmarks/scaling/count_segments.py` counts the TCP
segments between the roles of a cluster on one machine.

## What failed

| First version | Observation | Change |
|---|---|---|
| A fixed time after each frame | It delayed requests that arrive in batches of nearly the same period. | The interval is a tick (633c0a4). |
| An interval of up to 10 ms | Own rows, and so their search, would wait longer than an index node's tick. | At most 6 ms (633c0a4) |
| Hedging as soon as a timer fires | A stalled coordinator saw its timers before the answers, and suspected every node at once. | It reads the sockets first, and keeps a second copy connected (322c58f). |
| A busy coordinator hedges only after silence | The p99 followed the one or two log nodes whose hosts were busy. | It hedges early, and leaves a slow log node (6c57c8a). |
| Trying every copy in turn | Under overload each index node held a stream to every other, and their packets kept the cluster overloaded. | Two nodes for each subquery, unless one is down (3ebcf73) |

## Experiments

161dce9 added a fixed tick and a limit on the wake-ups of an I/O thread, for one comparison. eb48334 removed the settings.
Asking both rounds of shards at once (6e33753) became the default on a busy node (6c57c8a).

[One hedge rule](../clients/hedging.md) has the present condition for a hedge.
