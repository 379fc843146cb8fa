# Bug 55: a full /dev/shm kept a replica out

Found by an independent tester of the log (a model). The node reported a storage failure although its disk had space.

**Cause.** The node went without a flush record only if creating the empty file failed.

**Fix.** Opening the record writes it once. If that fails, the file is removed and the node runs without a record.

**Tests.** `the_log_opens_without_a_record_that_cannot_be_written` in `crates/log/src/wal/tests.rs`. The script passes.
