# Bug: a node's own reserve raised a disk alarm that stayed

**Found by:** An independent tester of the fixes to checksums and space alarms (a model).

**How it showed:** With 35 MiB above the required space, 43 overwrites of 0.5 MB stopped all upserts. It began when the
file `reserve` was made to grow with the unsaved rows.

**Cause:** Only a checkpoint shrinks the reserve, and under the alarm no write made one due.

**Fix:** A checkpoint is requested once the unsaved rows exceed both 4 MiB and the space above the alarm, provided that
they fit.

**Costs and limits:** Checkpoints are more frequent near the alarm, which can still rise until one is written.

**Tests:** `rows_are_saved_when_their_reserve_reaches_the_required_disk_space` failed before the fix. The script passes.
