# Bug: a bad block that holds no entry keeps the cluster down after a reboot

Status: open

Found by an independent tester of the recovery fixes (a model). After an orderly shutdown and a reboot of all nodes, the last,
never written block of the former leader's segment returned `EIO`, and no node served. Nothing is lost. It came from
[keeping an unreadable log closed](bug-unreadable-tail-loses-acknowledged-writes.md); release 0.2.0 stays down too.

**Cause.** Without a flush record, every unreadable block after the last frame counted as a possible frame. The node had an
uncommitted entry, so no peer's log covered its own, and the peers needed its report to elect a leader.

**Partial fix.** Frames are contiguous. If the last frame is the one that `flushed-end` names, and the next block reads as zeros,
the rest of that segment is unused. A stale `flushed-end` or a zeroed frame alone does not satisfy this. Both at the same
position do, but that disk has destroyed a flushed frame without a trace, which the rejoin rule covers as it does without a read error.
The test is `an_unreadable_block_is_unused_only_behind_zeros_at_the_recorded_end`.

**Still open.** The node keeps waiting if the bad block directly follows the last frame, if `flushed-end` is behind, or if the segment
is a reused file, which has old frames instead of zeros. `flushed-end` is not synced, so by itself it cannot show that the block holds no
acknowledged frame. `docs/rejoin.md` has the operator's steps.

**Script.** `tests/known_bugs/timing_dependent/bad_block_after_last_frame_stops_cluster.py`.
