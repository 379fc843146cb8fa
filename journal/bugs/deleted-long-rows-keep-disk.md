# Bug: deleting the long rows of a collection freed no disk space

**Found by:** An independent tester (a model).

**How it showed:** Row files stayed at 209 MiB for 16 MiB of rows.

**Cause:** Compaction assumed that the rows of a block have equal sizes.

**Fix:** The checkpoint thread keeps each stored row's size.

**Costs and limits:** 2 bytes of memory for each stored row. Whether deletes make a checkpoint due still goes by the
mean size, so the space may return only with the next purge, or at once if the disk is low.

**Tests:** `deleting_a_few_long_rows_releases_their_disk_space` failed before the fix. The script passes, at 16 MiB.
