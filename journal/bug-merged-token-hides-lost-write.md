# Bug: a merged token hides a write that a forced recovery lost

Status: open

Fixed for two epochs. It remains for a merge of three.

Found by a developer (a model), from reading. `proceed-without` loses a write, whose token then gets `INVALID_TOKEN`. Merged with a later token
of the new epoch, it was accepted, and a read lacked the write. The merge is explicit, or happens in a session whose requests overlap the recovery.

**Cause.** A token held one epoch and one timestamp, and [a merge kept the later pair](bug-merge-across-epochs-loses-token.md). Only a node
knows whether the earlier pair survived.

**Fix.** A merge keeps the other pair too. Replicas and index nodes validate both, and return an ordinary token. A session drops the pair
when a request that carried it returns a token without it. After `INVALID_TOKEN` the session stays invalid, and the caller starts a new one.
The pair's 96 bits replace the low 6 bits of 16 rows' commit timestamps, and the reversed order of the rows marks such a token.
Other tokens keep their bytes.

| Rejected | Problem |
|---|---|
| Keep the earlier epoch with the later timestamp, or refuse the merge | It ends sessions that lost nothing |
| Let the node check the commit timestamps of the token's own rows | They omit deletes and updates, and a node does not store an epoch's first timestamp |
| A new field, or a 17th row | Released nodes and Rust clients refuse the token as corrupt |
| A reserved entry among the 16 rows | It displaces a row that P8 covers, and most long sessions have 16 |

**Cost.** Until its next request, such a token has the full 375 bytes. Its rows keep their order, but their commit timestamps decrease by up to
1,087 logical ticks and become distinct. So a further merge can choose the other of two rows that close in time as the 16th.
Release 0.2.0 then takes the latest write for one row, and may keep only 9 rows if the others are over 2 s older.

**Still open.** The token has room for one more pair, so a merge of three epochs, with no answered request in between, keeps the latest timestamp and
the lowest other epoch. That takes two forced recoveries. Released nodes and clients accept the token, but ignore or drop the pair.

**Tests.** `a_merged_token_reports_a_lost_write` in `crates/cli/tests/failure_cases`, and those in `crates/core/src/token.rs` and
`clients/python/tests/test_token.py`.

**Expected failure.** `a_merge_of_three_epochs_keeps_all_positions`.
