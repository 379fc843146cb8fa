# Few shards, many copies

## Problem

The planner allowed 9 copies of a shard in a replica, so 1,000 nodes got 10 shards. A search on 10 shards cost 2.4 to 3.9 times an
unsharded one in release 0.3.0. Each node's work must be independent of the cluster's size.

## The shard count

It is the least that memory and the indexing of 30,000 writes/s allow: 2 for one-core nodes, and 1 from two cores. Training no longer
compares shard counts. That costs one-core nodes with text embeddings and few writes, for which it used to choose one shard; `--shards 1` restores that.

| Removed or kept | Why |
|---|---|
| Removed: the capacity model, and training for several counts | The rule replaces them. |
| Removed: second copies on cold nodes, and spares for hot shards | With many copies, moving whole nodes is fine enough. A replica with one node a shard gets no relief any more. |
| Kept: overlap | Stored layouts have it, and a further shard is the largest cost of a sharded search. |
| Kept: vacating replicas | Without it, a cluster that is over 37% full could never change its layout. |

Nodes move between shards by the copies of the whole cluster, because clients use all of them. With 8 nodes a replica, a replica alone can
only choose between 50% and 62%. The first version used only the cluster's counts. One replica then made all the moves, and the last
none, so a zone's loss would have left the wrong proportions. Each replica now also stays within one node of its own share.

## Relays

Each level pulled on its own 20 ms timer. With 42 copies the lag had a p90 of 16, 26, 38 and 45 ms by level, against a margin of 50. A silent relay
stopped its descendants for 1 s.

Children now keep a pull pending, and a root with children pulls every 10 ms. Three children instead of two remove one level.

| Rejected by reasoning | Why |
|---|---|
| Passing a child's demand up the tree | Each node has about 30 reads a second with a very new token. The demands of 13 nodes would make all of them apply every log entry separately. |
| 14 roots | 160 MB/s from each log node |
| Hedging with an ordinary pull | When the log pauses, every copy would wait at its log node and get the backlog from there. The hedge is answered at once instead. |
| Hedging only for a read that waits | The read has then already lost the margin. |

## New copies

A new copy that is not a root takes its rows from a serving sibling, which sends one snapshot at a time. It gets the changes since from a log node.
If the sibling is busy it asks the log nodes, whose memory limit admits about 19 snapshots of 1.5M rows, and then the sibling again.

| Rejected by reasoning | Why |
|---|---|
| Waiting for a parent that is still being built | One stuck node would block its subtree, and every start would take three build times. |
| Copying the sibling's files, index included | It would save the indexing too, but needs a consistent checkpoint on demand, and purges would have to reach files in transit. |

## What was measured

The shard count, the relays and the start from a sibling were not measured by themselves. [The runs on 18 nodes](linear-scaling.md) include the first two, and missed the target.
