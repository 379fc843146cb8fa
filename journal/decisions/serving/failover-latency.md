# Search latency while the leader changes

Status: superseded by [fast-failover.md](../log/fast-failover.md)

Superseded by [fast failover](../log/fast-failover.md), which removed the pacing.

## Problem

Searches must keep their p99 when the leader or a zone is lost. On twelve VMs the worst window was 51
to 63 ms, although only the reads of the first 20 ms go to the lost nodes.

We first blamed the hedge delay of at least 25 ms. Lowering it to 15 ms left the window at 51 ms. The
series by second showed the slow searches *after* the election. About 12,000 writes wait during its
0.85 s, and the new leader committed them within a few entries. Two things follow, by our arithmetic
and not from a profile:

- 9,000 new rows overfill the tail. The watermark stops, and every search scans a full tail.
- The searches that follow those writes start together. They alone are 0.7% of a 10 s window.

## Options

- **Spread the client's copies** of the waiting writes. Rejected on paper: it does nothing for writes
  that wait in a follower's queue, for plain HTTP, or for many small clients.
- **A shorter election timeout.** Rejected on paper: these VMs stall for hundreds of milliseconds.
- **Pace the log** (built). For 1 s after a change of leader, a batch takes 192 commands or 1/64 of
  the queue, every 4 ms. The write limit restarts meanwhile, or it would take that queue for overload.

The leader's zone is paused in the fifth second of a 10 s window. One run each.

| | Searches/s | Search p99 in the worst second | In the window | Write p99 in the worst second |
|---|---|---|---|---|
| Hedge after 25 ms | 72,000 | 248 ms | 155 ms (noisy before the fault too) | 942 ms |
| Hedge after 15 ms | 72,000 | 136 ms | 51 ms | 1,032 ms |
| The same, with thread priorities | 72,000 | 176 ms | 63 ms | 893 ms |
| Paced log | 80,000 | 32 ms | 30 ms | 938 ms |

The last build also had cheaper searches, but its seconds without a fault were no faster. The cost
is in the writes of the following second, whose p99 was 93 ms against 34 to 70 ms, and 305 ms when the leader was killed.

## Newest first

Pacing in arrival order made new writes queue behind those that had waited. A probe that needs an
acknowledgement within 100 ms got none for 1.50 s when the leader was killed, which is the limit. Paced
batches now take the newest commands. No promise orders writes that are not yet acknowledged.

| Three replicas and 14,000 writes/s on 4 saturated cores, alternating | Gap of the probe | Write p99 in the window |
|---|---|---|
| Oldest first | 1.36 s; 1.30 s | 795; 786 ms |
| Newest first (kept) | 0.91 s; 0.65 s | 1,114; 868 ms |

The commit rate is the same, so searches should be unaffected. That was not measured on the twelve VMs,
and these cores were too busy to tell: search p99 was 181 to 532 ms in both variants.
