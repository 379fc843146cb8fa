# Searching several shards at one watermark

Status: superseded in part by [one-hop.md](one-hop.md)

[One hop](one-hop.md) supersedes the tick and the rules for busy coordinators, and [sketches](own-row-sketches.md) most requests for own rows.

## Problem

A search must be a snapshot at one watermark W (P7), although its shards are on different machines
and follow the log at different speeds, and an overwrite can move a row from one shard to another. A
failed copy must cost less than the 50 ms target. At 1,000 machines a one-core index node should
coordinate 1,600 searches a second and answer its share of the shard requests, which leaves 625 µs
for each search.

## Design

A shard's content at W is a function of the log, so the coordinator may ask any copy, and needs no
agreement with them about the map. An attempt fixes the layout and W. If one shard has no copy that
serves W, the attempt is discarded.

| Choice of W | Result |
|---|---|
| The token's timestamp | Often older than the 1 s of history that copies keep |
| The newest commit that the node knows | Every search waits for the slowest of its change streams |
| Ask the shards first | One more round trip for every search |
| 50 ms behind the newest commit, or the minimum if that is later (chosen) | Only a search right after its session's write waits |

The first version always kept that distance. An idle log ticks once a second, so a write stayed
invisible to searches without a token for up to a second. The distance now applies only while commits
and searches arrive less than 50 ms apart. When all copies of a shard lag, their refusals carry
their watermark; the coordinator retries there and keeps the larger distance for 2 s.

Each coordinator keeps to one copy of each shard, assigned in turn within the replica. Choosing for
each request would balance faster, but multiply the streams by the number of copies, and packets are
the main cost (below). Health comes from the coordinator's own traffic: a failed copy is avoided
until it answers a ping with a current watermark. A timed penalty was rejected, because each expiry
would send a paused node the searches of one hedge delay.

Equal shares of coordinators were not enough. Among 180 virtual machines the speed differed by a factor
of two, and the slowest set the p99. A coordinator whose copy reports 80% CPU load or more now pings
one other copy about once a second, and moves if that is 20 points lower. Latency was rejected as the
signal: it also rises when the coordinator itself or every copy is saturated, and moves then only add
streams. A node also reports its load above 80% as pending reads, so clients send it fewer searches.

## Own rows

Nearly every token names own rows, about two on average, and P8 requires scoring them even if their
shard is not probed. Only the first option was built; the others were judged by arithmetic.

| Option | Cost | Verdict |
|---|---|---|
| A log node scores them at W, in parallel with the shards | One more stream for each coordinator. It finds the version at W wherever that is. | Chosen |
| The token names each row's shard | Up to two more shard requests, each on a different stream. The hint is wrong after another session's overwrite or a new layout, so the first option is still needed. | Rejected |
| A second copy of each row, placed by hash of its id | Doubles the rows and the change stream of every index node, and needs up to one request for each own row | Rejected |

When a search asks every shard anyway, as under placement by hash, the shards score the own rows.

A log node that scored 12,300 searches a second and served 2,100 pulls spent 0.35 core on its I/O
thread. A third of that was waking up, and the row look-ups were 7%. The rate of 125,000 a second
was not measured in isolation.

## The cost on one core

All runs are single runs on a shared machine, at 64 dimensions and 50,000 rows a shard, with the
measured index node alone on its core. They show direction, not precise gains.

| Change | Load on each node | Before | After |
|---|---|---|---|
| Shard requests run on the I/O thread, and links linger for 3 ms instead of 1 ms | 4 shards by hash, 1,600 searches/s, no writes | 0.69 core, 4,560 packets sent a second, p99 44 ms, 96 shed a second | 0.54 core, 1,720 packets, p99 11 ms, none shed |
| The second round gets the k-th score as its bound | 8 shards by neighborhood on 6 cores, 4.4 asked, 1,600 searches/s, 8,000 writes/s in all | 11,370 of 12,800 searches/s answered, p99 170 ms, recall 0.986 | All answered, p99 25 ms, 0.60 core, recall 0.968 |

With the bound, a shard scores only rows that can enter the result. It also stops calibrating its
effort on those queries, which are far from its rows; the fall in recall probably comes from that.

After the first change the index search was 41% of the I/O thread, system calls 18%, and allocation
and copying about 10%, mostly the strings of hits. Nothing else exceeded 1%. Packing the hits into one
buffer would save about 4% and was not built.

**Wrong guess: 25 µs a packet.** On one-core virtual machines a packet cost about 100 µs, mostly in the
overlay network and the hypervisor, and 36 index nodes saturated below 1,100 searches a second each. The
client's pacer did not help, because it suspends lingering when Poisson noise looks like a falling
rate. An index node now sends at most one frame on each stream for each tick of a shared clock. The
tick grows from 0 to 6 ms as its CPUs go from 30% to 70% busy, so an idle cluster keeps its latency.
A fixed linger of 6 ms had cut the packets from 4,710 to 2,730 a second, and doubled the median
latency to 20 ms. With 3 shards on an unsaturated machine, the build with the tick used 0.39 core
instead of 0.43, at the same p99 of 13 ms.

## Overload

The first version let each shard shed requests as a single node does. A search fails if any of its
shards sheds it, the work of the others is lost, and the node meanwhile accepts new searches on a
thread of higher priority. In one run with bursty arrivals, 290 of 6,400 searches a second succeeded
on nodes that were 37% busy.

Now shards execute every ordinary search, and each coordinator keeps at most 96 in flight for each
thread. An overloaded shard lengthens them all, a queue forms in front of the coordinators, and that
queue sheds by controlled delay before any work is done. With 64 in flight, bursts were shed at 60% of
a core. Exact, filtered and batch searches vary too much in cost for one limit, so the shards' worker
pools still shed them.

A busy coordinator hedges only when a copy has been silent for 20 ms. A hedge to a copy that is merely
slow opens another stream, whose frames add to the load that made it slow. This is superseded by
[early hedges](log-node-packets.md) and [one hedge rule](../clients/hedging.md).

Log nodes of a sharded cluster have no vector index, so at first nothing slowed a writer that outran
the index nodes. Heartbeats now say whether a copy is behind, and writers get `OVERLOADED` while most
copies of any shard are.

## What remains

- If all copies of one shard lag by more than the others' history, no W fits, and every search that
  needs both gets `NOT_READY`, with or without a token.
- While the coordinator is busy, it does not leave a copy that answers slowly for a reason other than
  its CPU.
- Shards that are not yet calibrated cost more, and a cluster that meets its full load cold can
  collapse: 180 nodes answered 35,000 of 100,000 searches a second.
