# Bug: an idle coordinator refuses a search with a small response

Found by an independent tester of [the fix that caused it](sharded-batches-exhaust-coordinator.md) (a model). With index nodes of 1 GiB, 64 shards, rows of 5 KB and a `k` of 1,000, a search with a response of 5 MB
got `INVALID_ARGUMENT`. In a batch it always got `OVERLOADED`. Release 0.3.0 answers it.

**Cause.** `crates/shard/src/coordinator/attempt.rs` held and charged the hits of all shards, and took their sum for the size of the response.

**Fix.** Once the hits of a round take 1 MiB, each arrival drops and releases those that `k` other rows outrank, except the first of each shard.
The rest are merged in the same order as before, so results do not change.

**Cost.** Such a round ranks its remaining hits again at each arrival; the time was not measured. The remainder of each round stays charged until the search ends.
A batch that exceeds the limit even with one search at a time got `OVERLOADED` until [a later fix](oversized-batch-is-overloaded-forever.md).

**Checks.** `only_hits_that_can_be_among_the_best_stay_charged` passes, and fails with the pruning disabled. In one run of the tester's script on a debug build, all 6 requests succeeded, and the coordinator peaked at 316 MiB instead of over 520.
