# Bug: a returning member is stopped for a write that was never acknowledged

Status: open

Found by an independent tester of the membership fixes (a model). After `proceed-without`, it must be emptied by hand.
Under 0.2.0 it rejoins.

**Cause.** The member cannot tell whether its last logged write was acknowledged.

**Why no fix is safe.** Let r0 lead and log a write, and compare two histories:

1. r1 flushes the write, and r0 acknowledges it. All nodes lose power before r0 flushes its commit position. r1's disk is lost.
2. The same, but the write never left r0.

The operator proceeds with r2 and an empty r1. All three disks are the same in both histories, and in the first r0 has the
last copy of an acknowledged write, so it must stop and keep its files ([bug 15](returning-member-loses-last-copy.md)).
An r1 that looks intact proves nothing, because it can be an image from before the write.

**Alternatives.** Flushing the commit position before each acknowledgement would add a flush to every write, and would not
help a returning follower. Saving the entries to a file and rejoining would let a member with lost committed writes vote, and
leave those writes in a file that no node can open. A leader that loses its quorum could store that it has acknowledged nothing
more, but its last entries may have reached r1, which can commit them as the next leader. Flush records that prove r1 and r2
intact would decide the case, but with them the cluster recovers without `proceed-without`.

**What is fixed.** The member rejoins if a later leader had committed other entries in their place before the recovery; see
[the superseded write](superseded-write-blocks-second-recovery.md). A [learner that answers the command](recovery-stops-answering-learner.md) rejoins too.

**Test.** `tests/known_bugs/timing_dependent/unacknowledged_write_stops_returning_member.py`, as an expected failure.
