# Bug: small collections of tiny vectors keep the shard map from settling

Found by an independent tester of the sharding fixes (a model).
With `--placement neighborhood`, five collections of 4,000 rows with components near 1e-30 each landed in one shard, and
the planner kept replacing the layout. The default placement hashes collections of that size.

**Cause.** The [fix of bug 137](tiny-vectors-one-shard.md) ignores an imbalance below 5,000 rows in each collection,
while the planner applies that minimum to their sum.

**Fix.** Training applies the ratio of 1.5 to a collection of any size. If each collection is within it, so is their sum.
We had expected that to reject sound small placements by chance. It rejected none of 80, with 16 to 500 rows a shard on 2
to 64 shards, because training packs the very rows that it tests.

**Test.** `a_small_collection_of_tiny_vectors_is_divided` failed without the fix. On real processes, the five collections
now settle with even shards.
