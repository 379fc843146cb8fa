# Replacing a slow leader

## Problem

A leader resigned only when its acknowledgements exceeded the 400 ms lease or its apply fell behind. With 25% packet loss it failed half
of the writes, with 200 ms of delay their median was 419 ms, and one on a busy host delayed or failed writes for 53 s.

## Options

- **Resign when commits are slow.** Rejected on paper: when all nodes are slow, leadership would circle.
- **The time until a quorum answers one round of pings.** Rejected on paper: at 25% loss, 6 of 11 still answer at once in 97% of the rounds.
- **Each node measures itself the same way, and the leader compares** (built).

Every node pings every other, twice a second, and the leader ten times. Its round trip is the mean over 1.5 s to the slowest member of its
nearest quorum. The longest sample counts as zero, so one stall does not make a node slow. Pings hardly show a lack of CPU, because the log's
thread has priority: with a quarter of its CPU, a leader's round trip was 9 ms while writes took 1 s. So a node also reports how long its threads wait in
run queues for each second that they run.

A leader resigns after 0.8 s of being four times as slow as most peers by either measure. It first waits for its batches in flight, so
that the successor has the whole log even over a lossy link. The role itself costs CPU and network, so a successor that is slow from its start stays for 60 s.

## Results

Twelve 8-core VMs at 150,000 searches/s and 30,000 writes/s.

| The leader has | Replaced after | Notes |
|---|---|---|
| One core, shared with a busy loop; it got 0.7 | 1.5, 1.2 and 1.4 s | 56,000, 20,000 and 42,000 late writes |
| 200 ms of delay | 0.1 s | The gap looks like silence to the [failure detector](fast-failover.md) |
| 25% packet loss | 2.9 s | 2.4 s until it resigned; another node than its choice won. 24,000 writes were refused. |

At 768 dimensions, leaders also resigned three times without an injected fault: twice during one bulk load, and once at the full load. Two had a round trip of 16 to 17 ms.

## A handover when every link slowed down

`the_leader_stays_when_all_links_are_slow` failed once in a full run, and then in 32 of 60 copies run at once. The leader pings five times
as often as a follower, so its mean rose over a second before theirs, and it resigned to a peer that was just as slow. A node now reports the
greater of its mean and its newest round trip, and opening lanes no longer postpones the next ping. The unchanged test then passed in 120 of 120
copies. The results above precede this fix.
