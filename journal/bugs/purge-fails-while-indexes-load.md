# Bug: `purge` failed while a restarted index node loaded its indexes

Found by an independent tester of the shard fixes (a model). The purge failed at once with "the indexes are not ready". Release 0.2.0 fails too.

**Cause.** The [earlier fix](purge-fails-while-copy-loads.md) waited only for a copy's rows, which are loaded before its indexes.

**Fix.** The purge also waits for the indexes, within the same 45 s.

**Test.** `a_purge_waits_for_the_indexes_of_a_loaded_copy`.
