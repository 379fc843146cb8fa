# Bug: `read_watermark` misses a concurrent delete by filter

Status: open

Found by an independent tester of [an earlier fix](killed-import-restores-deleted-row.md) (a model), whose record names this limit. A delete by filter removed a row, and a concurrent upsert with an earlier `read_watermark` committed after it.
The filter matched only the stored version of the row. Without a fault, that happened to 12 of 119 concurrent upserts, and to none of 149 that followed the delete's response.

**Cause, from reading the code.** `check_deletions` in `crates/log/src/preconditions/mod.rs` tests an unapplied filter only against the new rows. The ids that it removes are known only after its apply.

**Not fixed.** No fix was tried. The likely one is to test an unapplied filter against the stored versions too, or to refuse the write as undecided while such a filter precedes it.

**Expected failure.** `tests/known_bugs/timing_dependent/concurrent_filter_passes_read_watermark.py`.
