# Bug 48: on a disk that another program had filled, deletes freed nothing

**Found by:** An independent tester of the limits (a model).

**How it showed:** After a delete of 400 MiB the alarm stayed, and every checkpoint failed.

**Cause:** Files are freed by a checkpoint, which must first write the 45 MiB of newer rows. The reserve had 32 MiB.

**Fix:** The reserve grows with the writes that no checkpoint covers. Compaction now counts the new rows' attributes
when it plans its space, and a failed checkpoint is requested again.

**Costs and limits:** The reserve is larger by the most unsaved writes so far, until space is low. A program that keeps
writing can still take the released space.

**Tests:** `the_reserve_covers_the_next_checkpoint_until_that_needs_it` and
`compaction_on_a_scarce_disk_leaves_room_for_the_attributes_of_new_rows` fail without the fixes. The script's setup now
fails: with the larger reserve its disk counts as low, so the rows are saved early. With 330 MiB instead of 400 it fails
on 0.2.0 and passed 3 of 3 runs, after a pause of 1 s was added so that the alarm has spread before the first upsert.
