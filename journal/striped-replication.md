# Spreading large entries over many links

## Problem

At 768 dimensions the log grows by 70 MB/s, and each link of the relay tree carried all of it, while one pair of our VMs may manage 35 MB/s.
Followers also pulled from the relay, which added a round trip, and one thread did all of the leader's serializing and encrypting.

## Options

Both designs that were built push, and send each entry into a zone once.

- **Rotation:** each entry goes whole to one follower of the zone, in turn, which passes it on. It has the fewest messages.
- **Striping** (kept): each follower gets a part of every entry, and they exchange the parts.
- **The receiving node distributes, and the leader only orders.** Rejected on paper: clients write to the leader, and an entry would
  refer to data outside the log, which changes recovery and the rejoin rule.
- **A parity fragment,** so that no follower waits for a slow relay. Rejected on paper: a third more traffic between zones.

Twelve 8-core VMs at 30,000 writes/s, alternating; each entry is a write's median and p99 in ms over 10 or 15 s.

| Rows, searches/s | Striping | Rotation |
|---|---|---|
| 300,000, 10,000 | 19, 34; 19, 46 | 21, 55; 21, 41 |
| 1M, 30,000 | 23, 89 | 26, 330 |

Rotation saves the leader 0.03 to 0.07 cores. Striping has the lower median in every pair, and the tails are mostly noise. Rotation is
`relay_count = 1` in `plan_layout`, so it has no commit of its own. We expected more from striping: at 40 MB/s, two hops of a whole entry take 14 ms against 3.5.

## Slow followers

A follower fetches a fragment from the leader once its relay has been silent for 20 ms, or is slower than 12 MB/s. The leader then avoids that relay
for 1 s. So a failing relay delays its neighbors by about 20 ms once, and a persistently slow one does so each second. A follower that blames several relays is ignored.

A follower that is behind cannot catch up over one link that is slower than the log, so it pulls from its neighbors in turn. If the whole zone is behind, one
follower pulls from the other zones. Fragments need cluster version 2, so during an upgrade the leader sends each current follower its own copy.

## Copies and threads

Fragments are slices of the entry, written after their headers and relayed from the read buffer. The leader copies a vector when it encodes the command, joins the
entry, encodes the log frame, stores the row and writes the checkpoint. Handshakes, fragments, forwarded writes and catch-up run on two network threads. Appends under 64 KiB stay on
Raft's thread, where a hand-off would add two wake-ups to every small write.

## Results

At 1M × 768 and 150,000 searches/s, all 30,000 writes/s commit for 200 s, against 18,000. The run does not pass: the median write takes 33 ms, and p99
is 42 to 98 ms by window. In traced runs a batch spent 5 ms in the queue and a median of 19 to 21 ms until its result, of which fsync and apply took 1 ms each.
Followers had 15% to 40% of their CPU idle. With each pair limited to 40 MB/s and 30,000 searches/s, p99 was 39 to 99 ms.

Our first runs showed latencies of 1 s because the load generator's default of two threads a machine was saturated. It now adds threads with the dimension.

| Bulk load of 768 dimensions, on three sets of VMs | Rows/s |
|---|---|
| 8 batches in flight, to the leader | 24,000 |
| 16, through all nodes in turn | 33,800; 21,900 with CUBIC instead of BBR |
| 32, through all nodes in turn | 23,800 |
| 32, through the node with the fewest in flight (kept) | 23,200; 32,300 |

The first row was bound by the client's one link: a commit took 12 ms of each batch's 55. We expected that spreading would reach 50,000, and it did not. In a trace of the last
design the log took 60 to 190 MB/s, with a full window and a commit time of 51 ms, so replication is now the limit. The leader sends three times that rate. One node alone loads 80,000 rows/s.
Clients also count a write's bytes as load on the leader, whose I/O threads fell from 1.9 to 0.5 cores, together with a change of the index.

At a replica share of 64 dimensions the log's threads still take about 0.2 cores. A profile has no function above a tenth of that; the largest are context switches, the disk's
notification and apply itself. We did not try a longer batch interval.
