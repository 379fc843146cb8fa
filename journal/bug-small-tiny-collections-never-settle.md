# Bug: small collections of tiny vectors keep the shard map from settling

Status: open

Found by an independent tester of the sharding fixes (a model).
With `--placement neighborhood`, five collections of 4,000 rows with components near 1e-30 each landed in one shard, and
the planner kept replacing the layout. The default placement hashes collections of that size.

**Cause.** The [fix of bug 137](bug-tiny-vectors-one-shard.md) ignores an imbalance below 5,000 rows in each collection,
while the planner applies that minimum to their sum.

**Why it is open.** The ratio alone would also reject sound placements of small collections, whose shards vary by chance.
We tried no fix.

**Test.** `a_small_collection_of_tiny_vectors_is_divided` is marked as expected to fail.
