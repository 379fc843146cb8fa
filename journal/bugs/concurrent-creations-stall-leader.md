# Bug: concurrent creations stalled a leader with many collections

Found by an independent tester of the last fixes (a model). With 9,000 collections and 1,000 concurrent creations, row writes took up to 880 ms, and some
got `OUTCOME_UNKNOWN`. No release has this bug.

**Cause.** [Counting on the leader](lagging-node-exceeds-collection-limit.md) visited every collection, on the log's thread.

**Fix.** The catalog keeps the count.

**Tests.** The bug is one of speed, so no test in the project fails without the fix. `staging_collections_do_not_count_toward_the_limit_of_collections`
and the test of the limit in `crates/cli/tests/failure_cases/repeats.rs` check the count.
