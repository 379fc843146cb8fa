# Bug: cancelled reads counted as server failures

Found by an independent tester of the sharding fixes (a model). With two index nodes stalling, no request of a client failed,
but up to 0.16% counted as `UNAVAILABLE`, above the threshold of `TidegateRequestFailures`. No release has this bug.

**Cause.** The Rust client cancels the slower copy of a hedged read. For a read that had started in a batch, the server recorded
the response to that cancellation as an error.

**Fix.** The metrics are recorded inside the cancellable future, as for other reads. A cancelled read is in no request metric.

**Test.** `a_cancelled_read_is_not_counted_as_an_error` failed without the fix. The script passes.
