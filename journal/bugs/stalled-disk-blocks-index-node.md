# Bug: a new collection blocks the requests of an index node whose disk stalls

Status: open

Found by an independent tester of the storage fixes (a model), in a recorded history. While an index node's disk stalled for 5 s, a collection was created. Writes through that node with `timeout_ms` 500
were answered only after the stall, in 3 of 3 runs. A rebuild has the same effect. Without either, the node forwards writes normally. No answer was wrong.

**Cause.** The copy's puller applies a response of up to 128 KiB on the thread of its task (`is_small` in `crates/shard/src/hosted/puller.rs`). A new collection then opens its saved indexes, and a rebuild writes its marker.

**Not fixed.** No change was tried. A response that changes the catalog should be applied on a blocking thread, as a large one is.

**Expected failure.** `tests/known_bugs/timing_dependent/stalled_disk_blocks_index_node.py`.
