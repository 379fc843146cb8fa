# Bug: the refusal of a write that needs a damaged row had no token, and was not final

Found by an independent tester of the [fix for damaged records](damaged-record-stops-single-node.md) (a model). A single node refused an update of a damaged row with `FAILED_PRECONDITION`.
After the row was overwritten, a copy with the same `request_id` applied.

**Cause.** The node refused the write before the log, or in a step of a staged write. Neither stores a result.

**Fix.** The node commits an outcome query for the write, which stores the refusal, or returns the result of an earlier copy.

**Cost.** One log entry for each such refusal.

**Test.** `the_refusal_of_a_write_that_needs_a_damaged_row_has_a_token_and_is_final`.
