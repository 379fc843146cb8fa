# Bug: one unreadable block in a row file keeps a replica down

Status: fixed

Found in release 0.3.0 by an independent tester (a model).
With `EIO` on one block, 5 of 5 starts exited, although both peers had the rows. A flipped bit in that block is repaired at the first start.

**Cause.** `crates/store/src/error.rs` counted only `InvalidData` and `NotFound` as corruption, and a replica repaired nothing else.

**Fix.** A start loads the checkpoint three times within 2.2 s, and then counts the block as damaged. Acting on a single error
[has cut a log before](transient-read-error-cuts-log.md). A start no longer reads long vectors at all. A block of those is
[repaired row by row](../decisions/rows/damaged-records.md), while the node runs.

**Test.** `tests/known_bugs/fixed/unreadable_row_file_stops_replica.py`.
