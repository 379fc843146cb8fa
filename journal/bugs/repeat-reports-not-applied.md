# Bug 101: a repeat after `OUTCOME_UNKNOWN` reported an applied write as not applied

Found by an independent tester of the clients (a model). The repeat met a stopped node and raised `UNAVAILABLE`.

**Cause.** A call counted only its own copies as uncertain.

**Fix.** A caller's `request_id` implies an earlier copy, so an error of one node becomes `OUTCOME_UNKNOWN`, with
its text and `retry_after_ms`. `REQUEST_EXPIRED` stays: it leaves the outcome open, and ends a loop of repeats. The
cost is that a first call with one's own id gets the less precise code too. That includes the checker's writes
through the Rust client, but not those through HTTP or gRPC.

An index node relays single copies, so its errors are unchanged.

**Test.** `test_repeat_accounts_for_the_earlier_call` and `refusal_of_a_repeat_leaves_the_earlier_call_open` failed
before the fix. The tester's script passes.

**Later.** Python [hides a refused key or token only in a known repeat](own-request-id-hides-invalid-token.md).
The Rust client, which at first converted only retryable errors, now has that rule too
(`refused_key_or_token_is_reported_unless_the_outcome_was_unknown`). `import` stops at such a refusal.
