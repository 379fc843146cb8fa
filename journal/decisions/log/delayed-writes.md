# Delayed writes without a `request_id`

Status: superseded by [required-request-id.md](required-request-id.md)

## Problem

Plain HTTP callers set no `request_id`, and retry on another node after a timeout. The first copy could
[commit later and undo their next write](../../bugs/retry-without-request-id-restores-row.md). Ordinary concurrent writes of one row must still all succeed.

## Design

1. The accepting node gives such a write a *position*: a reading of the leader's boot clock. It asks the leader for
   that twice a second, and adds the time on its own. It keeps one such *anchor* for each of the last 16 leaders, so it can convert between their clocks.
2. A task notes every 50 ms that the node runs. After a gap of 200 ms it first drains the accept queue and each I/O thread.
   A request that is read until then gets the position of the gap's start. The loading of the rows is such a gap too.
3. Each node moves the position forward by the write's ordinary waits, and by a round trip to the leader. It stops at
   a stall, or at an outage: 300 ms without contact with a leader or, on a leader, with a quorum, or [an unanswered probe](../../bugs/blocked-forwarding-restores-row.md) of the forwarding connection.
   A follower also counts [the outages of its leader](../../bugs/minority-leader-hides-query-delay.md). The receiver of a write adds [the time in which bytes kept arriving](../../bugs/bulk-write-passes-short-partition.md). So a slow link, backpressure, a slow disk and a long preparation are no delay.
4. Each replica keeps the times of its last 32,768 entries, and hashes of their last 524,288 rows. An entry of another leader has the time of its receipt.
   The leader refuses the write if one of its rows changed over 200 ms after the position, or if it cannot tell.
   [Commands that it has yet to apply](../../bugs/delayed-write-passes-unapplied-delete.md) count too.

No logged command changes. A write that is still queued when its caller disconnects is dropped.

The first build sent positions without saying that a fault had fixed them. A held write of 6,000 rows then still committed,
because ordinary waits after the pause moved its position forward.

It also took positions from the node's own commits, which are too early on a lagging follower. And it answered held writes
before the drain ended, so the caller's next write was refused too in 3 of 4 pauses.

Tests with real partitions and restarts then found [four more cases](../../bugs/delayed-write-survives-restart.md). So only the leader that appended an entry dates it by
its apply time, and a position is an age until a leader has answered.

Until then a position was a commit and the time since, and a new leader dated earlier entries by their timestamps. After a backward jump of most clocks,
timestamps stand still, so a later delete seemed to precede the write. `a_leader_change_after_a_jump_of_most_clocks_restores_no_row` restored the row.
No wall clock takes part now. The leader uses the earliest time of the write and the latest of the change, so an error can only refuse a write.

## Options

These were rejected by argument, and not built.

| Option | Flaw |
|---|---|
| Refuse every write that a stalled node held | Misses a batch that a partition holds in transit, and refuses writes on a starved machine without any conflict. |
| Bound the distance between commit timestamps | They follow wall clocks, and an idle log advances only once a second, which is a usual timeout. |
| Refuse on any change of the row after the node's applied position | Refuses ordinary writes of a busy row, and most of those on a lagging follower. |
| After a leader change, refuse on any change of the row after the position's commit | Needs no clock, but a position's commit is up to 0.5 s old. Each election would refuse the next write of a row that was just written. |
| Date another leader's entries by their application | The last entries of a failed leader are applied only after the election. |
| Recognize the retry by its content | Misses a retry with a new time among its attributes, and a delete without a retry. |
| Decide at apply, from the row's commit timestamp | A deleted row leaves none, and tombstones would be replicated state. |
| Take the arrival from `TCP_INFO` | A system call for each write, and a later HTTP/2 frame hides the age. |

## Limits

- A delay before the node's machine is invisible: a proxy, [the sender's own queue](../../bugs/sender-queue-restores-row.md), or retransmissions to a frozen virtual machine. So is a delay under about 200 ms.
- A staged write and a delete by filter conflict with every row of their collection.
- A link on which no byte arrives for 200 ms, as after repeated packet loss, counts as a partition.
- An age shows no delay in transit, and a leader of 0.3.0 checks no position.
- A leader refuses every write that arrived before its process started, or whose position is on a clock that it has never read.
- A node that has stalled cannot tell when in the stall a write arrived. It may refuse one that followed the conflicting write.

## What was measured

This change fixes wrong results. Its CPU cost was measured only [together with other changes](../system/seam-cost.md), where it was below the noise.
