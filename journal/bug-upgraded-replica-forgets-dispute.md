# Bug: a replica forgets its dispute when it is upgraded from 0.2.0

**Found by:** An independent tester of the checksum fixes (a model).

Status: open

**How it showed:** A damaged replica of 0.2.0 disputed with an intact one, while the third waited for a checkpoint. Right
after its upgrade it sent that checkpoint, and two of three replicas had the wrong row.

**Cause:** Release 0.2.0 keeps a dispute only in memory. The upgraded process is `consistent` until its first comparison,
and the waiting replica asks before that.

**Why it is open:** No fix was tried. The upgraded node has no evidence, and refusing checkpoints until a comparison would
stop a healthy pair whose third replica is down. Asking the intact replica needs a message that cluster version 2 lacks.
[End a dispute](../docs/checksums.md#ending-a-dispute) before an upgrade.

**Expected failure.** `tests/known_bugs/timing_dependent/upgraded_replica_forgets_dispute.py`.
