# Bug: after a kill, the previous index kind served

Status: fixed

Found by an independent tester of the indexes (a model). A node was killed after it had saved a rebuilt index, and before it removed the `.rebuild` marker.
After the restart it served the old kind, while the collection reported the new one.

**Cause.** The marker started a replacement with the kind in the row checkpoint, which precedes the request. The replayed request found its result on disk,
but kept that replacement, which then took over.

**Fix.** [That request](../../crates/index/src/collection.rs) drops the replacement. A marker that remains can still cause one needless rebuild, of the right kind.

**Test.** `a_replayed_rebuild_keeps_its_saved_result_although_its_marker_remains`, in `crates/index/tests/engine/recovery.rs`.
