# Bug 17: merging tokens of two epochs dropped the later timestamp

**Found by** an independent tester of the core (a model). After a forced recovery that lost nothing, a search with a merged
token returned the session's deleted row.

**Cause.** A merge kept only the token of the newer epoch. A node with a lagging index issues such a token with a timestamp
from before the recovery.

**Fix.** A merge keeps the later timestamp together with its epoch, and the rows of both tokens. If that timestamp survived
the recovery, it covers the other one; if not, nodes refuse it. The suggested fix, to serve nothing below the recovered timestamp,
would have cost availability and would not help against older nodes.

**Limit.** With one timestamp, [a merged token could hide a lost write](merged-token-hides-lost-write.md).

**Test.** `merge_across_epochs_keeps_the_later_timestamp_with_its_epoch_and_all_rows` in `crates/core/src/token.rs` and
`clients/python/tests/test_token.py`.
