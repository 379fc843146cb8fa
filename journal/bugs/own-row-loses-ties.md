# Bug: a session's fresh row lost ties with older rows

Status: fixed

**Symptom.** With 30 older rows of the same vector, as for a canned reply, a sharded top-10 search lacked the session's new row
in 50 of 50 trials.

**Causes.** The report blamed shards alone. A test with two nearer rows beside the tied ones failed without shards too.

| Where | Cause |
|---|---|
| Coordinator | It had a ranking of its own, which broke ties by id. |
| Exact sharded search | The coordinator did not send the own rows to the shards. |
| Any node | A nearer row displaced the tied hit with the highest slot, which is usually the newest row. |
| `l2` | Rows were ranked by squared distance, and two such distances can give one score. Found by reading. |

**Fix.** Nodes and coordinators rank with one [`Collector`](../decisions/shards/one-search-path.md). An own row has the best rank that its
score allows.

**Why the checker missed it.** Its workload gave every version a distinct vector, and it compares scores with a tolerance. Now one
version in 32 takes one of two shared vectors. From cluster version 4, an own row must be returned if a hit that the token does not name has its vector.

**Tests.** `an_own_row_wins_ties_with_and_without_shards` in `crates/server/tests/contract/sharding.rs` lacked the row in 18 of its 20 searches
before the fix. `an_own_row_precedes_exactly_the_rows_whose_score_is_not_better` in `crates/index/src/collector.rs` covers `l2`.
