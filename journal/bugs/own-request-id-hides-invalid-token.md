# Bug: a write with a caller's `request_id` never reported `INVALID_TOKEN`

Found by an independent tester of the import and Python fixes (a model). The application got `OUTCOME_UNKNOWN`
forever.

**Cause.** The fix of bug 101 took every caller's id for a repeat.

**Fix.** As in Rust, that assumption converts only retryable errors. A refused key or token becomes
`OUTCOME_UNKNOWN` only if this process has reported that code for the id. It remembers the last 100,000 reports.
For a repeat from another process, such a refusal describes only that call.

**Test.** `test_refused_key_or_token_is_reported_unless_the_outcome_was_unknown` failed before the fix. The
tester's script passes.
