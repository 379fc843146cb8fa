# One hop: the client routes, and one node answers

## Problem

[Fifty machines passed 14,000 searches/s](scaling.md). Each search went to any index node, which asked about two shards and a log
node. On a one-core virtual machine a frame and its answer cost 110 to 420 µs, more than the search, and no pacing rule could
remove those frames.

## Design

- The client fetches the cells (172 KiB at 64 dimensions) and ranks the shards itself, in 3 µs.
- The node searches its own copy inside the frame's batch. Only an uncertain query continues as a future, with the k-th score as its bound.
- [Sketches](own-row-sketches.md) take the log node off the path, and [overlap](shard-overlap.md) most second shards.
- A shard's copies form a ring, and client i of C takes an arc that starts at i/C. The arc is a whole multiple of 1/C, so the load is even.

| Option | Verdict |
|---|---|
| The client also fans out and merges | Not built. It would have to choose the watermark, and 4% to 17% of the searches need a second shard. |
| A rule for further shards that uses the first shard's k-th distance | Tried offline, on 3M synthetic rows in 4 shards at a routing recall of 0.99: 1.24 shards instead of 1.30, and on MiniLM 2.39 instead of 2.42. Not worth a second calibrated parameter. |
| 4,096 cells instead of 1,024, in 4 shards | 1.41 shards instead of 1.93. Kept; training takes 9 s instead of 2. |
| 8,192 cells | 1.31, for twice the cost of every assignment. Rejected. |

## Each step on one machine

One log node and four index nodes of one core each, 500,000 × 64 rows in 4 shards, 12,000 searches/s and 30,000 writes/s. Three
alternating runs of 10 s on a shared machine, each with a new seed. So few rows separate badly: a search asks about 1.7 shards.

| Build | Cores of an index node | I/O cores of the log node | Search p50, ms | p99 |
|---|---|---|---|---|
| ec146ab, before | 0.60, 0.63, 0.62 | 0.34, 0.38, 0.36 | 9.4, 11.6, 10.0 | 21, 24, 164 |
| db78d51: the client routes, and the tick is gone | 0.62, 0.60, 0.63 | 0.39, 0.35, 0.37 | 7.8, 7.3, 7.6 | 25, 16, 17 |
| 56c9cde: the batch answers, sketches, 4,096 cells | 0.54, 0.49, 0.45 | 0.25, 0.23, 0.21 | 6.1, 5.7, 5.1 | 24, 19, 13 |
| 061a196: the changes below, and others in the index | 0.46, 0.50, 0.50 | 0.23, 0.22, 0.21 | 5.4, 5.7, 5.7 | 15, 16, 17 |

Routing alone saved no CPU here, where a packet is cheap.

## On 24 one-core virtual machines

3M × 64 rows, three log nodes, one load machine, 40,000 searches/s and 30,000 writes/s. Single runs of 20 to 60 s. The slowest
machines had under half the capacity of the fastest, and the last two rows ran on other machines than the rest.

| Step | Shards | Search p99, ms | Failed searches | Hedges |
|---|--:|--:|--:|--:|
| 56c9cde | 3 | 79 | 5.0% | 8% |
| | 4 | 78 | 1.1% | 8% |
| Overlap | 4 | 72 | 2.0% | 6% |
| The same with a linger of 8 ms, one more client, and the server at the tunnel's priority | 4 | 93 | 3.5% | 7% |
| The first four findings below | 4 | 72 | 0.1% | 6% |
| | 2 | 67; 49 in a second run | 0.5%; 0 | 5% |
| The other three | 2 | 38, with one window of 65 | 0 | 2% |
| The same from three load machines | 2 | 31 | 0 | 2% |

| Finding | Change |
|---|---|
| Three replicas of 8 nodes gave 3 shards 6, 9 and 9 copies | Ties go to the shard with the fewest copies in the cluster |
| Hedges used the whole retry budget, so a shed search failed. Many went to another shard's node, or repeated a search that only waited for its second shard. | Hedges leave a reserve, stay on the shard's copies, and wait twice as long if the node has answered a later search |
| Three clients on six copies formed three separate pairs, so load could not leave a slow pair | Arcs overlap |
| Nodes shed searches at half load. Checkpoints and index files were written at a higher priority than searches. | They run at a lower one |
| With two overlapping shards, 13% of the searches asked both, where training expected almost none. The first round asked every shard with a quarter of the best weight. | With overlap it asks only the nearest; calibration samples cost 1% instead of 2% |
| Fast nodes were 70% busy while slow ones shed | Clients shift load from 60% CPU instead of 90% |
| A change stream of 7 MB/s arrived in 470 segments a second, for 90 pulls | HTTP/2 frames of up to 256 KiB |

The gain of each of these by itself was not measured.

## On 96: no run passed

| Log nodes, load machines, threads | Shards | Searches/s | Seconds | Search p50, p99, ms | Write p99 | Failed |
|---|--:|--:|--:|---|--:|---|
| 3, 3, 9 | 4 | 150,000 | 200 | 18, 99 | 171 | 0.04% of searches, 8% of writes |
| 12, 9, 9 | 2 | 150,000 | 200 | 17, 360 | 377 | 0 |
| 12, 9, 18 | 2 | 150,000 | 60 | 10, 75 | 43 | 0.15% of searches |
| 12, 9, 18 | 2 | 120,000 | 60 | 9, 56 | 44 | 0 |

We suspect the tunnels of the few load and log machines in the first run, but did not measure them. In the second, each load generator used
0.8 core for its single thread, and its searches and writes had the same p99, from 90 to 540 ms by machine. `bench` starts too few threads for such machines.

In the last two, the p99 alternates by second, between about 40 ms and 90 or 60. [Earlier runs](scaling.md#a-stall-every-2-s) had that
pattern when the hosts paused the VMs; this time the cause was not confirmed. Index nodes were about 73% busy, against 68% with 24.
Each shard aimed at a recall of 0.97 in the last three runs, instead of 0.96, and whole searches reached 0.98, which wastes some CPU with overlap.

## Changing the layout

All 24 nodes once built a new layout together, and 43,000 searches failed in 14 s. A sixth of each busy shard's nodes now builds at a
time, and reports a long queue meanwhile, so clients use their other copies. A budget from the measured CPU load was rejected: a
building node is always saturated, and nodes that share a machine report each other's load.

A layout still rebuilds every collection, because a copy is one store with one change stream. Rebuilding one collection
needs a layout for each, which changes the stored map.

Emptied index nodes also stopped writes for 11 s: the backlog of a new copy counted as lag. Only a copy that has caught up once
now delays writers, and only those of the collection with the oldest backlog.
