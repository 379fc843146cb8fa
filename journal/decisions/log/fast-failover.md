# Replacing a lost leader in 60 ms

## Problem

At 30,000 writes/s, losing the leader made 25,000 writes late. A 10 s window passes with 3,000. Raft campaigned 600 to
800 ms after the last message, a write looked for a new leader every 100 ms, and the new leader then paced the log for 1 s.

## Options

- **Shorter Raft timeouts.** An election after 150 to 200 ms left 8,300 and 8,100 writes late. It also shortens the lease, without
  which openraft refuses writes, and it is as short on a slow network as on a fast one.
- **Ending the lease with openraft's transfer message.** Rejected on reading: the lease then stays off for the whole term, so false
  suspicions would add up.
- **Staggered campaigns by replica number.** Rejected on paper: the first candidates may be in the lost zone or have short logs.
- **A failure detector above Raft** (built). Raft's timeouts stay as the fallback, and it uses only messages that release 0.1 understands.

A follower pings the leader when a message is 12 ms overdue or a connection closes. The timeout starts with the ping, so a follower's
own stall does not count. It is the longest of 35 ms, the interval between the leader's messages, and twice the longest round trip of
the last 3 s, [except pauses](#repeated-pauses). A late answer counts as a round trip, so a false suspicion makes the next one less likely. All suspecting followers ask for
pre-votes at once, and each grants only the best candidate that it has seen. Connections between all members stay open, so neither the
election nor the new leader's first entry waits for a handshake.

Two causes outside the election were found by reading. A new leader's first entry has no timestamp, and clients follow the node with
the highest watermark, so they could stay with a paused leader until the next tick, 1 s later. A leader now ticks at once, and clients prefer
the reports of nodes that answer. The pacing is gone, since only about 2,000 writes wait.

## Results

Twelve 8-core VMs, 3M × 64, 150,000 searches/s and 30,000 writes/s. Late writes are those over 50 ms in the fault's 10 s window,
which includes the victims' return. The cut blocks peer traffic only, so clients still reach the old leader.

| Fault | Late writes in five runs | Slowest write | Windows that passed |
|---|---|---|---|
| SIGTERM | 487, 5, 12, 64, 68 | 92 ms | 5 |
| SIGKILL | 4,596, 1,604, 2,447, 3,766, 3,522 | 180 ms | 2 |
| Paused | 2,067, 2,499, 2,990, 1,857, 2,016 | 151 ms | 4 |
| Paused with its zone | 2,396, 3,240, 2,643, 2,940, 2,241 | 157 ms | 4 |
| Cut off | 2,523, 2,504, 2,872, 1,928, 2,547 | 136 ms | 5 |
| Cut off with its zone | 2,560, 2,694, 2,402, 2,202, 2,857 | 141 ms | 5 |

No write failed, 9 searches did, and search p99 stayed at or below 26 ms. The 30 faults caused 30 changes of leader. Two runs of 600 s at that load without faults caused none.
An election ends about 60 ms after the fault. Sending and committing the writes that waited takes as long again, and is what remains to shorten.

In the log's own benchmark, an idle cluster that loses 5 of 12 replicas resumes writes after 0.32 to 0.52 s, against 0.73 to 0.92 s. We expected 0.32 s in
every round, and 28 of 30 took 0.5 s. Late answers from the previous round may lengthen the timeout; we did not check.

With [CUBIC](striped-replication.md#the-tail-at-768-dimensions), traces at 1M rows show 33 to 55 ms of silence, 8 to 15 ms of election, and 45 to 65 ms until the waiting writes have
committed. All thirteen such windows stayed under 3,000 late writes. At 3M rows, seven kills made 1,811 to 3,009 late, and once 11,065; three pauses made 2,392, 2,465 and 7,289. The two outliers were not traced.

## Wrong guesses

- **That SIGKILL is detected at once.** Campaigns began after 41 to 57 ms of silence, presumably because the kernel frees a process's
  memory before it closes its sockets. It was then worse than a pause: a client retried through a follower, and 30 ms later sent a copy to the new leader too.
  A retry now waits 100 ms before a copy. That gave 2,985, 2,589, 2,630, 2,704 and 4,207 late writes, and three passing windows, so the gain is within the noise.
- **A ping timeout of 50 ms** gave campaigns after 75 ms, and 3,300 to 4,100 late writes: just too many.
- **That a returning zone is harmless.** Its four followers each took their backlog from the leader, which made 5,200 writes late.
  They now [pull from other followers](striped-replication.md), and the return makes almost none late.

## Repeated pauses

One pause raised the ping timeout to 500 ms for 3 s, so only the first of a series caused a failover. The paused node's own samples had that effect too: it suspected nobody, and three replicas need both followers.
From 2,000 commands a second, the timeout now ignores round trips over three times the greater of 35 ms and twice the median, since a failover costs less than such a wait.

Three replicas on 2 cores each, 10,000 searches/s and 5,000 writes/s for 14 s, beside other work on the machine. Cells have the late writes and the elections of each run.

| Timeout from | Each current leader pauses for 300 ms every 2 s | All do so independently | All stop for 60 ms of every 300 |
|---|---|---|---|
| The longest round trip (before) | 12.9%, 15.9%; 1, 1 | 18.9%, 15.6%; 0, 0 | 14%, 12%; 1, 0 |
| The median | 1.1%; 7 | 7.6%; 8 | 12%; **6** |
| **The longest that is no pause** (built) | 1.4%, 1.7%, 1.5%; 7, 7, 7 | 14.0%, 14.0%, 8.5%; 8, 5, 9 | 12%, 22%, 12%; 0, 0, 0 |

The median alone changes leaders under a CPU quota, for no gain. The simulation's `frequent-stalls` does not show that: it passes with the median too.

The measured build ignored pauses over 300 ms in an idle cluster as well. A test of twelve nodes then failed once, after 19 terms, on 16 cores with a load average of 300.
Eight more runs, half with each rule, passed, so the cause is unknown. An idle cluster gains little from a failover, and keeps the earlier rule.

Preferring successors without recent pauses was not built. It needs a rank that all voters share, and one sick leader already made only 0.2% of the writes late.

## A node that is cut off

The same pings tell a node that it reaches no leader, no peer that has one, and no quorum. After 2 s of that it refuses: a search in under
1 ms instead of 1 s, and a write in 12 ms instead of 5 s.
