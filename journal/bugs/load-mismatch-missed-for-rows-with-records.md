# Bug: a load mismatch goes unnoticed in a row with a long vector or string

Status: open

Found by an independent tester of histories under faults (a model). A stored vector was changed so that no CRC-32 changed, like a bit flip in memory before a checkpoint.
The restarted replica returned it in 97 of 97 reads, and stayed `consistent`. That holds for rows with over 256 dimensions or a string of over 256 bytes.
For other rows, and for all in release 0.3.0, the node is divergent and is rebuilt.

**Cause.** A start does not read records, so `crates/store/src/checkpoint/block_loader.rs` takes such a row's content checksum from the file instead of computing it.
A record's CRC-32 is computed only at the checkpoint, from memory, and reads and the scrubber compare nothing else.

**Fixes considered.** None was tried.

| Fix | Obstacle |
|---|---|
| Compute the content checksum at a start | A start would read all long vectors. |
| Verify it when a checkpoint writes a new record | A mismatch needs a repair from a peer, or a divergence, from within a checkpoint. It misses later damage to the row's other fields. |
| Verify it in the scrubber too | A pass over 200M rows takes days, during which the row is served. The repair must also stop preferring fields whose CRC-32 is right. |

The last two together are the likely fix.

**Expected failure.** `tests/known_bugs/deterministic/load_mismatch_missed_for_rows_with_records.py`.
