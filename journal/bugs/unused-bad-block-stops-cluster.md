# Bug: a bad block that holds no entry keeps the cluster down after a reboot

Status: fixed

Found by an independent tester of the recovery fixes (a model). After an orderly shutdown and a reboot of all nodes, the last,
never written block of the former leader's segment returned `EIO`, and no node served. Nothing is lost. It came from
[keeping an unreadable log closed](unreadable-tail-loses-acknowledged-writes.md); release 0.2.0 stays down too.

**Cause.** Without a flush record, every unreadable block after the last frame counted as a possible frame. The node had an
uncommitted entry, so no peer's log covered its own, and the peers needed its report to elect a leader.

**Partial fix.** Frames are contiguous. If the last frame is the one that `flushed-end` names, and the next block reads as zeros,
the rest of that segment is unused. A stale `flushed-end` or a zeroed frame alone does not satisfy this. Both at the same
position do, but that disk has destroyed a flushed frame without a trace, which the rejoin rule covers as it does without a read error.
The test is `an_unreadable_block_is_unused_only_behind_zeros_at_the_recorded_end`.

**Fix.** An orderly close marks the end in `flushed-end` as final, and syncs it. If the last intact frame has that location and that last entry,
unreadable blocks after it in its segment are ignored.

**Safety.** The writer sets the mark after its last frame, and not after a failed write. Every start writes to a new segment, so no frame is ever added
behind the marked one, and the mark stays true when a power loss undoes later writes to the file. An unreadable block in a later segment counts as before.

**Limit.** After a power loss, the block can hold an acknowledged frame, and nothing on the disk tells. The node then waits for a peer whose log covers
its own, and `docs/reference/limits.md` has the case.

**Test.** `an_orderly_close_shows_the_later_blocks_of_only_its_segment_to_be_unused`, and on processes `tests/known_bugs/fixed/bad_block_after_last_frame_stops_cluster.py`.
