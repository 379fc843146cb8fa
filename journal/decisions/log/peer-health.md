# Stalled disks, and timeouts from measured round trips

**Problem.** A leader whose fsync hung stayed a ready voter, because the followers committed without it. At round trips of 1 s no write
succeeded. The windows of the pings, the handshake and the checksum comparison also assumed a fast link.

**Round trips.** `PeerHealth` keeps each peer's pings. The shortest of the last three is the delay of the link, so one stall changes no timeout.
That delay lengthens the reachability and sample windows, the wait for a successor and for checksums. A handshake gets two more times
what its TCP connection took, and continues without its caller.

## The lease

| Option | Result |
|---|---|
| A lease of 4 s for all | Rejected: the fallback election of every cluster would take up to 8 s |
| A long lease in openraft, and an own election timer | Rejected on paper: it replaces the pre-vote, the catch-up of terms and the end of a failed handover in every cluster |
| Answer a heartbeat with the reply to an earlier one | Unsafe: the read index relies on the time of sending |
| Restart Raft under the rejoin rule | Stops a cluster that has a member down and no flush records |
| **Restart Raft, and keep the admission** | Built. A cluster with round trips below 600 ms never runs this code. |

The lease becomes three round trips of the best placed voter, so one slow node changes nothing. A follower shortens it after a minute of fast pings.

**Safety.** No guarantee depends on the lease: reads use the read index. The node stops Raft, flushes, and notes its vote and last entry. It keeps its fence
only if the reopened log has the same two. The log then has every promise made since that fence, which is the restart that Raft allows.
The process has not stopped, so the replica has not run elsewhere. Any other case goes through the rejoin rule.

## The disk

A task counts the checks, 500 ms apart, at which the same flush is pending. It counts no time, so a paused process reports nothing when it resumes.

- **Treating a stall as a storage failure** would reuse the restart of Raft. It was rejected, because disks on shared storage stall together,
  and all nodes would then need the rejoin rule. `a_majority_whose_disks_stall_together_resumes_without_the_other_member` has that case.
- A leader hands over only if entries have committed beyond its own flush, which proves that a quorum of other disks works.
- The former leader cannot store the next vote, so it takes no more entries. That bounds its memory, and it refuses requests as a node that is cut off.
  A follower holds at most the leader's window of 32 MiB.

**Not unified.** Index nodes, the planner and the clients still judge liveness by their own heartbeats.

## What was measured

Both changes fix faults, and tests show that they do. Their CPU cost was not measured.
