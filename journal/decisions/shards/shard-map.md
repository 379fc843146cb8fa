# The shard map and its planner

Status: superseded in part by [many-copies.md](many-copies.md)

## Problem

Machines join, fail and leave, data grows and drifts, and some topics are searched far more than others.
Something must decide which of up to 1,000 index nodes hosts what, without a per-node list, without ever
making a search wrong, and without traffic that grows with the square of the cluster.

## Layouts do not change; they are replaced

The first design had searches read "the shard map at W", with cells moving between shards by log entries.
That couples every shard's watermark to a handover protocol, and a mistake shows a row twice or not at all.
Instead a layout is an immutable function from rows to shards. Any complete layout gives a right answer at any
W, so the map is only routing advice, and a stale map costs a retry. Correctness needs nothing from the planner.

The price is that a rebalance builds every shard again, where moving a few cells would do, and that two layouts
need memory at once. Incremental moves were not built. On one machine with 3 replicas, 12 index nodes and 100,000
rows under load, going from 4 to 2 shards took 6.4 s and removing a node 3.4 s, of which 3 s each are the drain
delay (one run). At 3M rows, training adds about 15 s ([shard-placement.md](shard-placement.md)).

For nodes that cannot hold both layouts, three options:

| Option | Why or why not |
|---|---|
| Refuse | A cluster over 37% full could never reshard. |
| Keep copies under half of the memory | The automatic shard count does this while there are nodes enough, but an operator's count need not. |
| Let up to half of the replicas drop the old layout first (chosen) | Capacity halves for the duration. Every shard keeps ready copies. |

The first version of the last one emptied two of three replicas for a layout whose copies fitted on no node at
all. A simulated cluster showed it; the planner now checks that the layout can fit before it takes anything away.
Memory is estimated from rows and dimension, not read from the nodes: resident memory stays high after a copy is
dropped, which would block the next change.

## A pure planner

`Planner::decide` maps the current map and the reports to the next map. The leader commits that by
compare-and-set, as do operators' requests on any log node, so there is no lock and no fencing of old leaders.
Everything that a change in progress needs is in the map: the next layout, and for each copy whether it is
building, serving, draining or outgoing. The planner's own state is timers, whose loss only delays.

That was not quite true at first. The measured search shares were state too, and a new leader that assumed even
load removed its predecessor's copies of hot shards, just when a zone had failed. It now balances nothing until it has
measured. The tests run the planner against simulated nodes and check at every step that no decision takes away a
shard's last ready copy or overfills a node.

| Simulated case | Result |
|---|---|
| 1,008 nodes join within 2 s | At most 8 maps; each node builds exactly one copy |
| A node is down for 40 s; a replica's nodes for 2 hours | No copy is built |
| 6 nodes with 4 copies each, and 6 more join | 12 copies are built, the minimum |
| 28 shards on 84 nodes a replica, searches falling with the square root of the rank | The hottest copy goes from 3.1 to 1.15 times the mean within 30 s, for 25% more builds |

## Replicas repair only themselves

Placing copies over the whole cluster would balance slightly better. But when a zone fails, a third of all copies
are missing, and rebuilding them would land on nodes that have just taken 50% more searches. With one pool for each
replica, a failed zone leaves nothing to do: its replicas have no nodes, and the others lack nothing. No special case
is needed. The exception is a shard without a live copy anywhere, which is rebuilt at once.

## Hot shards

Shards are even in rows, not in searches: with synthetic queries the hottest of 80 shards gets 1.9 times the mean,
and the hottest of 16 gets 1.15. Within a replica the planner gives the hottest node's shard another copy, on a spare
node, in exchange for a surplus copy of a cold shard, or as a second copy on a cold node. It acts above 1.15 times the
even load and only for a gain of 7%, and keeps the last measurement while the cluster is idle.

Removing copies one at a time got stuck. After a hot spell on 4 nodes with 4 shards, the counts stayed at 4, 1, 2, 1,
because each single removal made some node hotter. When every copy that is needed can have its own node, the planner
now removes all others at once.

## The automatic shard count

This formula is superseded: the planner takes the least count that memory and cores allow.
See [few shards, many copies](many-copies.md), which also replaces the relief of hot nodes, and [the cost of packets](scaling.md).

With n nodes in a replica and S shards, a search costs probes(S) shard requests and a write n / S insertions. Measured
probes on synthetic data are 1.8, 3.0, 4.1 and 7.7 at 4, 16, 28 and 80 shards. The reference load has 2.4 writes for
each search of a replica. Assuming 45 µs a probe and 12 µs an insertion, a search and its share of the writes cost:

| n = 80 | S = 4 | S = 16 | S = 28 | S = 80 |
|---|---|---|---|---|
| µs | 657 | 279 | 267 | 375 |

At n = 16 the same sum is 196 for 4 shards and 164 for 16. So small replicas take one copy and large ones about
√n / 3, which also leaves copies to move to hot shards. This is a model; real embeddings need more probes and favor fewer shards.

## Reports

Index nodes do not talk to the leader, which would get 1,000 connections and a storm at each election. They poll one
log node, which exchanges reports with the leader. The leader's answer has all reports, so any log node can list the
nodes and a new leader starts informed. Rounds, and so new maps, slow from ten a second to one a second at 1,000 nodes,
because every map goes to every node.

A removed node stays in the map without copies until it stops. If it were dropped at once, its next heartbeat would join it again,
and a list of banned ids would need its own expiry.
