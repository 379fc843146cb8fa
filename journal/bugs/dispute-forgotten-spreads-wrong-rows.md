# Bug 11: a restart ended a checksum dispute, and a damaged row replaced the right one

**Found by:** An independent tester of the core (a model).

**How it showed:** Two replicas were disputed and the third needed a checkpoint. When the intact one stopped for 2 s,
the damaged one sent its rows, and with that copy outvoted the intact one.

**Cause:** Each comparison recomputed the dispute from the answers of that round, and a copy counted as independent
evidence.

**Fix:** A dispute is stored for each opponent, as an empty file beside the rows. It ends only by a later equal sample,
or when the opponent is emptied or removed; without the latter, the documented repair would deadlock. A replica stores
`checksum-unverified` before it installs a checkpoint, and counts against nobody until a majority of the others, or all
voters, agree with it. That also covers a damaged replica that sends a checkpoint before its first comparison. Sending
no checkpoint until a majority has verified the source was rejected: with one of three down, a lagging replica could
never catch up. The first version took only an opponent without data for emptied, and missed one that had at once copied
a lagging replica.

**Costs and limits:** A new peer response at cluster version 3; at version 2 an unverified copy reports no checksums. A
damaged replica beside one intact replica and its unverified copy is disputed instead of rebuilt. A third replica that
needs a checkpoint still cannot end a dispute: it has no rows of its own at any compared timestamp, so it could only
repeat its source.

**Tests:** `a_dispute_outlasts_silence_and_a_restart_and_ends_when_a_disk_is_emptied` and
`a_copy_and_its_source_do_not_outvote_another_replica` failed before the fix. The script passed 2 of 2 runs.
