# Bug: every purge failed after an index node's disk had been full

**Found by:** An independent tester of the core (a model).

**How it showed:** `i0: failed: the row store is closed`, until the node restarted.

**Cause:** A copy that starts on a full disk has a store without files, which the purge took for a closed one. Its index
directory can be missing too.

**Fix:** Such a store only waits until it has applied the deletes. A missing index directory has nothing to remove.

**Test:** `a_purge_succeeds_for_a_copy_that_was_built_on_a_full_disk`.

**Cost:** None.
