# Bug: `purge` failed if a copy of a shard was removed meanwhile

**Found by:** Independent testers of the operator's tools and of the core (models).

**How it showed:** On a healthy cluster that retired a layout, a purge failed with `the row store is closed` or
`rows/erasure: No such file or directory`. The next one succeeded.

**Cause:** The index node went on purging a copy that a new map had dropped, and reported that copy's error.

**Fix:** For such a copy it waits for the removal, and checks that the directory is gone. A purge still fails, and
must be repeated, while a new copy is being loaded or indexed.

**Test:** `a_purge_succeeds_for_a_copy_that_is_removed_meanwhile`.

**Cost:** None.
