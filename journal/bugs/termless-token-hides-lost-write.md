# Bug: below cluster version 4, a forced recovery accepts the token of a lost write

Found by a review of the manual's limits (a model), as the remainder of [the stalled leader](stalled-leader-validates-lost-tokens.md). A deposed leader had uncommitted entries with later timestamps than its successor's writes.
`proceed-without` recovered its log, and the tokens of those lost writes passed.

**Cause.** Below version 4, a token has no [term](../decisions/log/token-terms.md), so only its timestamp was compared.

**Fix.** An epoch stores the term 0 unless its recovered log proves that version 4 was committed, and an epoch with the term 0 accepts no earlier token. Release 0.3.0 stores no term, which reads as 0 too.
The proof is a timestamp after the version entry, because a leader appends nothing behind that entry until it has committed. Concurrent batches used to append one version entry each, and now wait for the first.

| Rejected | Obstacle |
|---|---|
| Accept tokens up to the last entry known to be committed | That position is not in the log, so replicas and index nodes would need a new command and a new checkpoint field below version 4. |
| Refuse every position without a term | A client's merge drops a term that a node has validated, so valid tokens of version 4 would be refused. |

**Costs.** After a forced recovery below version 4, also one by release 0.3.0, every token from before it gets `INVALID_TOKEN`, and shard copies from before it are rebuilt. A node of 0.3.0 still compares only timestamps.

**Test.** `a_recovered_log_without_a_committed_version_4_validates_no_lost_token`.
