# Bug: a write that waited during `proceed-without` accepted the token of a lost write

Found by an independent tester of client histories (a model). The write returned a token of the new epoch, so the session never got
`INVALID_TOKEN`, and then read without its acknowledged row. Release 0.2.0 has the bug too.

**Cause.** The token was checked only before the write waited for a leader.

**Fix.** Before a write or its refusal moves a token to another epoch, the node checks the token again. If that fails, or the node has not yet
applied the start of the epoch, an applied write reports `OUTCOME_UNKNOWN`, and the next request gets `INVALID_TOKEN`. That code at once
would claim that the write did not apply.

**Test.** `cluster_waits_for_a_missing_member_until_the_operator_proceeds`.
