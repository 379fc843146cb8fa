# Bug: a replica forgets its dispute when it is upgraded from 0.2.0

**Found by:** An independent tester of the checksum fixes (a model).

Status: open

**How it showed:** A damaged replica of 0.2.0 disputed with an intact one, while the third waited for a checkpoint. Right
after its upgrade it sent that checkpoint, and two of three replicas had the wrong row.

**Cause:** Release 0.2.0 keeps a dispute only in memory. The upgraded process is `consistent` until its first comparison,
and the waiting replica asks before that.

**Why it is open:** Two fixes were tried and discarded. Both applied at cluster version 2, until a majority had shared a
checksum of the new process.

- Refuse every checkpoint. With the intact replica stopped, the wrong row no longer spread. But an undamaged pair whose
  third replica was down made no state transfer, and its write timed out. Without the change, both succeeded.
- Fetch the peers' checksums at each request for a checkpoint, and refuse on a difference. The undamaged pair worked, but
  with the intact replica stopped, the wrong row still spread.

Neither passed the script below, where the upgrade raised the cluster version to 3 about 0.2 s after the start, before the
transfer. Neither was tried at version 3, where it would affect every restart or need another stored marker.

While the intact replica is down, neither of the others has evidence of the dispute. A rule that refuses the wrong
checkpoint then also stops an undamaged pair. A partial fix for a reachable intact replica may be possible.
[End a dispute](../docs/checksums.md#ending-a-dispute) before an upgrade.

**Expected failure.** `tests/known_bugs/timing_dependent/upgraded_replica_forgets_dispute.py`.
