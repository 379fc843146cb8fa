# Bug: a restart during a rebuild to another kind built the new index twice

Found by an independent tester of the recall fixes (a model). The fix of [bug 128](restart-cancels-rebuild.md) introduced it.

**Cause.** The serving index took the catalog's new kind, so its file was refused and it was built from the rows, beside the replacement.

**Fix.** While the marker exists, the serving index takes the kind in its file. The script counts 40,000 insertions instead of 79,565, and the node is ready after 0.8 s.

**Cost.** One more read of the file's header.

**Test.** `a_restart_during_a_rebuild_to_another_kind_builds_only_the_replacement`, which failed before.
