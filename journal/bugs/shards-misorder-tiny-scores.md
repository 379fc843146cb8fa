# Bug: shards returned the wrong hits if their scores underflowed

Status: fixed

Found by an independent tester of sharded searches (a model). Under `dot`, with components near 1e-25, exact searches returned 119 of 500 true hits.

**Cause.** A node ranks such rows in float64, but a hit carried only its float32 score. That was 0, so the coordinator ordered the hits by id.

**Fix.** A gRPC `Hit` whose score underflows also has `tiny_score`, by which the coordinator [ranks](../../crates/shard/src/coordinator/merge.rs) it, in grouped searches too.
Release 0.3 ignores the field, and its shards send none, so the order is right once all nodes are upgraded.

**Cost.** Nine bytes for such a hit.

**Test.** `shards_keep_the_order_of_scores_that_underflow`, in `crates/server/tests/contract/sharding.rs`.
