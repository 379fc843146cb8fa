# Bug: a write that is too large for the index nodes timed out without naming the accepted size

Found by an independent tester of the operator's tools (a model). An upsert of 30 MB to index nodes of 150 MiB mostly ended as
`OUTCOME_UNKNOWN`, so the caller did not see the accepted size. No data is lost. No release has the write limit.

**Cause.** The log node waited for memory until just before the deadline. It now [refuses at once](waiting-upserts-block-other-requests.md).
But the client repeats a write after `OVERLOADED`, and its timeout error omitted the earlier refusals if an attempt was still in flight. On an
overloaded machine, an attempt took 0.3 s or more, and 2 to 4 of 4 calls ended that way.

**Fix.** Both clients quote the last refusal in that error. Its code stays `OUTCOME_UNKNOWN`, because the attempt in flight can still apply.

**Tests.** `timeout_quotes_the_earlier_refusal` in Rust and in Python. The tester's script passes.
