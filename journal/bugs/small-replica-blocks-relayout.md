# Bug: a small replica blocked a change of layout

Found by an independent tester of the sharding fixes (a model).
One of three replicas was too small for the old layout, and neither of the others made room for the new one.

**Cause.** The [fix of bug 135](relayout-vacates-most-replicas.md) counted the small replica as having dropped the
old layout. No release has this bug.

**Fix.** While the new layout lacks a shard, a replica that cannot hold any copy of the old one does not count.
From the code, a replica whose first index node joins during a change still counts, so the change can wait for its other nodes.

**Test.** `a_replica_too_small_for_the_active_layout_does_not_block_the_next` failed before the fix. The script passes.
