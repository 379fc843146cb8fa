# Bug: exhausted inodes raise no alarm, and stop reads

Status: fixed

Found in release 0.3.0 by an independent tester (a model).
On a single node, an upsert got 504. Counts and deletes then got 503, and `space_alarm` stayed null. With exhausted bytes, both continue.

**Cause.** `crates/store/src/file/mod.rs` ignores `f_favail` of `statvfs`, so the node accepts writes until the log cannot create a file.

**Fix.** Few free inodes raise the alarm, unless `f_files` is 0. A reserve of 32 empty directories lets the log and the checkpoints continue
after another program has taken the rest.

**Test.** `tests/known_bugs/fixed/exhausted_inodes_stop_reads.py`.
