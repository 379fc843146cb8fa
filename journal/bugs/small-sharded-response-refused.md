# Bug: an idle coordinator refuses a search with a small response

Status: open

Found by an independent tester of [the fix that caused it](sharded-batches-exhaust-coordinator.md) (a model). With index nodes of 1 GiB, 64 shards, rows of 5 KB and a `k` of 1,000, a search with a response of 5 MB
got `INVALID_ARGUMENT`. In a batch it always got `OVERLOADED`. Release 0.3.0 answers it.

**Cause.** `crates/shard/src/coordinator/attempt.rs` holds and charges the hits of all shards, and takes their sum for the size of the response.

**Fix considered.** Merge each shard's hits as they arrive, and charge only the `k` that remain. It was not tried.
