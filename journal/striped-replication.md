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
