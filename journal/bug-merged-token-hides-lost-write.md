# Bug: a merged token hides a write that a forced recovery lost

Status: open

Found by a developer (a model), from reading. `proceed-without` loses a write, whose token then gets `INVALID_TOKEN`. Merged with a later token
of the new epoch, it is accepted, and a read lacks the write. The merge is explicit, or happens in a session whose requests overlap the recovery.
A session with one request at a time always learns of the loss.

**Cause.** A token holds one epoch and one timestamp, and [a merge keeps the later pair](bug-merge-across-epochs-loses-token.md). Only a node
knows whether the earlier pair survived.

**Why it is open.** No rule on the present format is right in both cases, because a client has the same two tokens after a lossless recovery.

| Attempt | Problem |
|---|---|
| Keep the earlier epoch with the later timestamp, or refuse the merge | It ends sessions that lost nothing, whose tokens must stay valid |
| Let the node check the commit timestamps of the token's own rows | They omit deletes and updates, and a node does not store an epoch's first timestamp |
| Keep one pair for each epoch | It needs a new token format, which released nodes and clients refuse as corrupt |

**Test.** `a_merged_token_reports_a_lost_write` in `crates/cli/tests/failure_cases`, as an expected failure.
