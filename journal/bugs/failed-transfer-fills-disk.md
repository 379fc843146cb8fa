# Bug 49: a state transfer filled the disk, and the node did not try again

**Found by:** An independent tester of the limits (a model).

**How it showed:** A restarted follower stayed down even after nearly all rows had been deleted.

**Cause:** The partial download exhausted the disk, and an exhausted node skipped the attempt that would have removed
it.

**Fix:** A download that does not fit does not start, and an exhausted node removes its partial download. The next
attempt follows after 33 s, because each takes a lease of 30 s during which the source cannot purge.

**Costs and limits:** The old and the new rows must still fit together. Dropping the old ones first was rejected,
because the node would then have no copy at all.

**Tests:** `a_replica_without_space_removes_its_partial_download` and `a_download_that_cannot_fit_does_not_start` failed
before the fix. The script passes.
