# Bug: a repeat with a refused token reports that its write did not apply

Found by a review of the manual's limits (a model). A write applied, and its response was lost. Another process repeated it with the same `request_id` and a token of another cluster or of a lost write.
It got `INVALID_TOKEN`, which means that the write did not apply.

**Cause.** The node checked the token before it looked for an earlier copy. Unlike [a caller without a key](repeat-in-other-process-reports-not-applied.md), this one may learn of that copy.

**Fix.** Before a node refuses the token of a write with a `request_id`, it applies all acknowledged writes and looks the id up. If the id has a result, the answer is `OUTCOME_UNKNOWN`,
and its message says to repeat the write without the token. If the id has expired, it is `REQUEST_EXPIRED`.

| Rejected | Obstacle |
|---|---|
| Return the first result | Its token would hide that the session's earlier writes are lost. |
| Log the refusal as the id's result | A caller who starts a new session, as `INVALID_TOKEN` advises, could not send that write again. |

**Costs.** Such a refusal takes a quorum round trip, and is `UNAVAILABLE` without a quorum. Clients and index nodes retry the `OUTCOME_UNKNOWN` until `timeout_ms`.

**What remains.** A first attempt that is still in transit with a valid token can apply after the refusal. It equals the caller's later repeat in a new session, which must apply.
A token that cannot be parsed, or a list of two clusters' tokens, is refused like any invalid argument, without a lookup.

**Test.** `a_refused_token_does_not_deny_that_an_earlier_copy_applied`.
