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
one line, recorded afterwards as commit 752a966. We expected more from striping: at 40 MB/s, two hops of a whole entry take 14 ms against 3.5.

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
notification and apply itself.

## The tail at 768 dimensions

The following runs have 300,000 rows, the full load and 20 to 30 s each. Sets of VMs differ more than the settings do: two runs of
one build on one set had median commits of 18 and 29 ms. Commit times are the leader's median and p99.

| Change | Before | After | Kept |
|---|---|---|---|
| No BBR. `ss` showed a fragment lane paced at 41 MB/s, with 156 KB unacknowledged. One pair of runs, with Reno. | Commit 17, 41 ms | 14, 27 ms | CUBIC |
| Close a batch at 160 KiB instead of after 4 ms, with fragments from 40 KiB and a relay timeout of 40 ms. Two alternating pairs. | Queue 5 ms; commit 23, 61 and 25, 50 | Queue 2 ms; commit 18, 33 and 29, 54 | No; see the last section |
| `O_DIRECT` for the log, tried with `dd` | 0.27 s of CPU for 4,000 overwrites of 48 KiB | 0.26 s | No |

On an idle pair of VMs, BBR and CUBIC deliver bursts equally fast, so that first test misled us.

**A zone could stay behind for good.** After a burst, three followers pulled from their zone's one current member at 30 MB/s each, and a
fourth from its neighbor at 60. The log grows by 70. A bulk load that had committed after 19 s took 51 s to reach them. A follower now gets one
source for each 15 MB/s that it needs, from other zones if its own has too few. In the seven loads since, that tail was 2 to 5 s, indexing included.
At 64 dimensions one source suffices, so a short backlog still enters a zone once.

## The roofline of a bulk load

With plain sockets and nothing else running, one VM sent 652 MB/s to eleven. The leader receives each byte once and sends it three times, so if
both directions share that rate, it allows 163 MB/s of log, or 52,000 rows/s. The log sustains 100 to 130 MB/s, while every node also writes it to disk twice.

| Tried | Result |
|---|---|
| 16 or 24 MiB in flight instead of 6, and 96 batches instead of 32 | 80 to 150 MB/s, with up to twice the commit time |
| The data directory on the VM's disk instead of a loop device | 22,600 rows/s against 20,200 |
| All replicas in one zone, so that the leader sends each byte once | 28,900 against 19,500 to 20,200 |

The last row bounds what a chain through the zones could gain. We did not build that: every commit would then depend on the relays of the first zone.

## The batch interval at 64 dimensions

An entry costs each replica a flush and several wake-ups, whatever its size. With 8 ms instead of 4, a replica of three used 0.07 cores less at 30,000
writes/s (0.92 against 0.99, one pair of runs), and the write p99 rose from 14 to 21 ms. On twelve VMs with 7 ms, p99 was 30 ms against 31, and a failover made as many writes late.

## Both batch changes were wrong

Commit dd625ed closed a batch after 7 ms or at 160 KiB, on the evidence above, which came from 300,000 and 1M rows. At the full sizes it lost, and 422d545 removed it.
Two runs of 200 s at 1M × 768 failed 16% and 13% of their requests; the first also filled its disks. Then, on one set of VMs, one run each:

| | e332a71 | With dd625ed | Without it |
|---|---|---|---|
| 1M × 768 for 30 s: write p99 of each load machine | 102 to 108 ms | 287 to 412 ms, with 0.2% to 1.6% failed | 78 to 85 ms |
| Its median commit | 16 ms | 25 ms | 22 ms |
| Its bulk load, rows/s | 24,600 | 31,500 | 28,800 |
| 3M × 64: late writes after a pause, a kill, a pause and a kill | | 2,695, 3,344, 2,342, 2,374 | 2,392, 1,966, 2,465, 1,839 |

The likely cause is that several windows count entries, not bytes: 16 batches of 160 KiB are 37 ms of this log, less than a slow commit. We did not confirm that,
and did not repeat the run of 200 s.
