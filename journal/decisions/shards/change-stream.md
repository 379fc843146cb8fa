# The change stream from log nodes to index nodes

Status: superseded in part by [many-copies.md](many-copies.md)

## Problem

An index node needs its shard's rows at an exact timestamp W, from whichever log node is alive. One
log node may face 300,000 writes/s and 80 index nodes, and a cluster of 1,000 machines starts them
all at once.

Figures are from `stream_bench` (3M × 64, 80 shards) on 4 cores of a busy AMD EPYC VM, three runs each,
unless stated otherwise. It has no network. Options without figures were rejected by reasoning.

## What is sent

| Option | Verdict |
|---|---|
| The log's commands, filtered on the index node | Each node receives all 75 MB/s. Conditions, attribute updates and deduplication also depend on rows of other shards. |
| Resolved changes: whole rows and deletes with their timestamps (chosen) | Each node receives 1/80. An overwrite is a delete for the old row's shard and an upsert for the new one's, at one timestamp. |

A pull names only a shard and a timestamp, so a log node keeps no state for a current copy, and failover
is the next pull. Two log nodes cut the stream at different points; the copy skips what it has.

W is often a write's commit timestamp, which lies inside a store batch. The store's change batches
left out collections that the same batch dropped, so they now carry catalog events with timestamps.
Refusing views inside such a batch was simpler, but frequent drops would have restarted searches of
unrelated collections.

## Snapshots are differences, in commit order

The first plan was to discard an outdated copy and send all its rows in slot order. That has three faults:

1. At 75 MB/s the 256 MiB ring lasts 3.5 s. A snapshot that takes longer ends outside the ring, forever.
2. Rows in slot order cannot be committed until the last has arrived. Long vectors leave the heap only
   through a checkpoint, so the whole shard would have to fit in memory.
3. A pause of four seconds would cost a rebuild of the index.

A snapshot at B for a copy at A now sends the rows committed after A, in commit order, and then the ids
of the older rows that still exist. The copy commits, indexes and checkpoints each page, and at the end
deletes the old rows that were not named. If it is interrupted at C, any log node at or after B continues
from C: a row that is live then and committed through C was live at B too. Between A and B the copy lacks
versions, so it refuses those timestamps. Ids are sent rather than their 64-bit keys, since a collision
would keep a deleted row.

With real processes, two shards of 300,000 × 768 (920 MB each) were ready 9.5 s after a start with empty
disks, with at most 252 MiB of anonymous memory each, and 2.5 s after a restart (one run).

The same path bounds the ring. A batch above half the ring, or a queue of 2M changes, is not encoded. A delete
of 3M rows by filter reached two shards as an empty list of ids. Of 412 strong searches around it, none saw a part of it,
two failed, and the first after it returned 2.4 s after the delete was sent (one run, saturated machine).

## Cost on the log node

The floor for encoding is two copies of 250 bytes a write and about five cache misses on rows that
another core wrote, roughly 0.3 µs. Placement by neighborhood adds a scan of up to 4,096 cells.

| At 300,000 writes/s | Cores | Responses/s |
|---|---|---|
| By hash | 0.19 to 0.28 | 7,600 to 7,900 |
| By neighborhood, one thread | 0.94 to 1.00, falling behind | 1,600 to 3,200 |
| By neighborhood, two assigning threads, while a row was weighed against all cells | 1.42 to 1.47 | 4,300 to 5,300 |
| The same with only the nearby cells (kept) | 1.01 to 1.16 | 5,700 to 6,700 |

The second row used a placement by the nearest cell alone, so the rows differ in more than the threads.
We had budgeted 1 µs for an assignment, and it takes about 3.

- By hash, the profile shows misses on rows (45%), first touches of the ring's pages (21%) and copies (18%).
  At a quarter of a core we left it.
- Each slot's shard is cached in 2 bytes, so a delete never reads a vector, and 80 snapshots assign each
  row once. They start at different offsets, or they would all assign the same rows together.
- Scanning that cache in blocks instead of by slot cut 80 snapshots by hash from 2.6–3.7 to 1.4–2.3 core-seconds.
- A response costs several packets, whatever it holds. The publisher waits 125 µs for each pull of the last
  round, which is 0.5 ms for a few nodes and 10 ms for 80, and caps responses at 8,000 a second.
- The log node's attribute index costs another 0.25 to 0.35 cores. It stays, for counts, scans and deletes by filter.
- At 768 dimensions and 30,000 writes/s, the publisher took 0.67 cores (one run, all cells weighed).

## Cost on the index node

A copy that receives about 5,600 changes a second spends 0.011 to 0.019 cores on pulling and applying
them (2 to 3 µs a change), and 0.031 to 0.040 on its indexes. Small responses are applied on the task
that received them. An idle copy takes 0.001 cores; a whole idle index node took 0.002, with 17 wake-ups a second.

The publisher's pause protects only the log node. With three copies it allowed each to pull up to 2,000
times a second, and on separate one-core VMs a packet turned out to cost about 100 µs. A copy now pulls every
20 ms, and at once when a read asks for a timestamp that it lacks; other reads are 50 ms behind anyway. All
figures on this page are from before that change, at 20 to 100 pulls a second for each copy.

## History

Copies keep 1 s of history and log nodes 2 s. Its age is measured on the local clock. Subtracting a
second from the timestamp would have kept nothing after an idle second, because an idle log ticks once a second.

## What failed

1. **Slots were released too early.** The oldest open view bounds the release of slots, and expired rows
   are removed from the indexes by batch. Until now every view was at the end of a batch. A view inside
   one released part of the batch, the store reused those slots, and the indexer crashed under load; it could also have
   dropped a live row from an index. The release now stops at the end of a batch. The model test had missed it, because
   it kept all history in order to check every timestamp, and so reclaimed nothing. Half of its seeds now
   keep 50 ms and hold views open. Even so two seeds do not hit this bug, so it has its own test in the index crate.
2. **A longer timeout never took effect.** It doubled after a timeout and was reset by any response, also by
   a snapshot's first page, which is immediate. It also doubled for each dead log node in turn. Both were found by reading.

The model test passed 60 seeds with rows that move between shards. It fails for each of four deliberate
faults: serving inside a snapshot's gap, keeping a reused slot's shard, omitting the rows of a dropped
collection, and resuming an incomplete copy from the ring.

## Discarding from a long backlog

`Backlog::discard` made a pass over the whole backlog under the lock that apply needs
([cluster runs](../system/cluster-runs.md)). It now marks entries, which it finds through a map from slots to positions
that is filled only while an index lags, and compacts when half are marked. Its test discards 40 of 50,000
rows a round and allows 6 visited entries for each; the pass visited 1,250. The compaction still holds the lock, but
only once for as many discards as the backlog has rows.

## Relays

A log node's cost grew with the copies that it fed. Copies now relay, but an exchange costs a one-core node several hundred
microseconds, and each level adds up to one pull interval of staleness. So a single root with a chain of siblings, the first plan, was
rejected on paper: it makes every layout pay. With four roots a replica, small layouts have no relay, 12 copies need two
levels, and a log node feeds at most four copies a shard.

Concatenating the buffered responses would be wrong, because those from different log nodes overlap, and the receiver skips only
what precedes its own timestamp. A relay therefore sends them as a list, and each is applied as it was on the relay.
