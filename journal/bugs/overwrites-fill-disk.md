# Bug 129: overwrites filled the disk despite the alarm

**Found by:** An independent tester who reproduced what the documents admitted (a model).

**How it showed:** On a disk of 1 GiB with 440 MiB of rows, free space reached 0.

**Cause:** Compaction planned with 7/8 of the space that had been free up to a second earlier, while the log and the
indexes took the same space.

**Fix:** While space is low, one checkpoint plans with at most half of the alarm's threshold, or 80 MiB if that is more,
measured every 100 ms. The reserve holds the space of the unsaved rows, so the alarm rises earlier.

**Costs and limits:** The space for saving an index is not reserved.

**Tests:** `a_checkpoint_fits_even_if_writes_continue_until_the_alarm` fails with the limit taken out. The script passed
2 of 2 runs, with at least 145 and 102 MiB free.
