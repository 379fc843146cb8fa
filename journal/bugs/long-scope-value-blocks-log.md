# Bug: a key with a long scope value blocks the log on a row that no replica has intact

Status: open

Found by an independent tester of [an earlier fix](row-damaged-on-all-replicas-blocks-log.md) (a model). A key whose scope value had 300 bytes sent a delete, an upsert or a `delete_if` of a row that was damaged on all replicas.
It got `OUTCOME_UNKNOWN`, and no write committed for the 8 s of the test. A single node restarted itself. For `delete_if` this is a regression of 99aa1475, before which it got `UNAVAILABLE`.

**Cause, from reading the code.** The test of a scope value of over 256 bytes in `crates/store/src/write/scope.rs` reads the row's long strings, which `visit_read_fields` in `crates/store/src/write/prefetch.rs` does not verify.

**Not fixed.** No fix was tried. The likely one is that `visit_read_fields` also visits the strings that the scope needs, for every id that the write changes.

**Expected failure.** `tests/known_bugs/deterministic/long_scope_value_blocks_log.py`.
