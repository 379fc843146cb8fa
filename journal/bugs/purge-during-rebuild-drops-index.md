# Bug: a purge during a rebuild deleted the saved index

Found by an independent tester of the recall fixes (a model). The fix of [bug 128](restart-cancels-rebuild.md) introduced it. A restart then indexed every row before the node was ready.

**Cause.** Every save was refused while a replacement existed, and a purge deletes a file that it cannot rewrite.

**Fix.** The purge rewrites the file with its previous timestamp and keeps the marker, so the file does not count as the rebuild's result. The script passes.

**Cost.** The save, as in any other purge.

**Test.** `a_purge_during_a_rebuild_keeps_both_the_saved_index_and_the_request`, which failed before.
