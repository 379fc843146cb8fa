# Bug: a merged token hid a write that a forced recovery lost

Found by a developer (a model), from reading. `proceed-without` loses a write, whose token then gets `INVALID_TOKEN`. Merged with a later token
of the new epoch, it was accepted, and a read lacked the write. The merge is explicit, or happens in a session whose requests overlap the recovery.

**Cause.** A token held one epoch and one timestamp, and [a merge kept the later pair](merge-across-epochs-loses-token.md). Only a node
knows whether the earlier pair survived.

**Fix.** A merge keeps one pair for each epoch, in version 2 of the token format. Nine fit in 512 bytes, and a merge of more is refused.
Replicas and index nodes validate all pairs, and return a token of version 1. A session drops a pair when a request that carried it is answered.
Tokens of one epoch keep their bytes.

| Rejected | Problem |
|---|---|
| Keep the earlier epoch with the later timestamp, or refuse the merge | It ends sessions that lost nothing |
| Let the node check the commit timestamps of the token's own rows | They omit deletes and updates, and a node does not store an epoch's first timestamp |
| A reserved entry among the 16 rows | It displaces a row that P8 covers, and most long sessions have 16 |
| The low bits of the rows' commit timestamps | It holds only one more pair, and [dropped an own row](merged-token-drops-newest-row.md) |

**Cost.** Nodes and clients before 0.3 refuse version 2 with `INVALID_TOKEN`, also if the recovery lost nothing. Their own merges still keep one pair.

**Tests.** `a_merged_token_reports_a_lost_write` in `crates/cli/tests/failure_cases`, and those in `crates/core/src/token.rs` and
`clients/python/tests/test_token.py`.
