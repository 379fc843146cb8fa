# Bug: a replica forgets its dispute when it is upgraded from 0.2.0

**Found by:** An independent tester of the checksum fixes (a model).

Status: fixed

**How it showed:** A damaged replica of 0.2.0 disputed with an intact one, while the third waited for a checkpoint. Right
after its upgrade it sent that checkpoint, and two of three replicas had the wrong row.

**Cause:** Release 0.2.0 keeps a dispute only in memory. The upgraded process is `consistent` until its first comparison,
and the waiting replica asks before that.

**Failed attempts:** Two fixes were tried and discarded. Both applied at cluster version 2, until a majority had shared a
checksum of the new process.

- Refuse every checkpoint. With the intact replica stopped, the wrong row no longer spread. But an undamaged pair whose
  third replica was down made no state transfer, and its write timed out. Without the change, both succeeded.
- Fetch the peers' checksums at each request for a checkpoint, and refuse on a difference. The undamaged pair worked, but
  with the intact replica stopped, the wrong row still spread.

Neither passed the reproduction, where the upgrade raised the cluster version to 3 about 0.2 s after the start, before the
transfer. Neither was tried at version 3, where it would affect every restart or need another stored marker.

While the intact replica is down, neither of the others has evidence of the dispute. A rule that refuses the wrong
checkpoint then also stops an undamaged pair. A partial fix for a reachable intact replica may be possible.

**Fix:** An upgrade from below version 3 now [needs every member](../decisions/system/upgrade-paths.md), so waiting for the intact
replica costs nothing more. Such a start stores the marker `uncompared`, which outlasts the rise of the version and blocks
checkpoint offers. It ends when a majority shares the node's checksum, or every other voter has been compared or needs a transfer
itself. A difference is by then a stored dispute.

**Limit:** Comparisons need commits. If two replicas are current and no quorum can commit without a transfer, they wait for each
other. That needs at least four replicas and a lost disk. It was not reproduced.

**Tests:** `a_forgotten_dispute_is_found_again_before_any_state_transfer` and
`the_only_current_replica_sends_its_rows_without_a_comparison` in `crates/cli/tests/upgrade`, on directories of 0.2.0.
