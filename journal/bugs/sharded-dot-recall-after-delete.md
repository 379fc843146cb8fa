# Bug: on shards under `dot`, recall stayed at 0.85 to 0.93 after a mass delete

Status: fixed

Found by an independent tester of searches (a model), in 0.3.0 too. The rows had log-normal norms. After most rows of some topics were deleted, searches for those
topics skipped the shards of their hits, for thousands of searches. Overwrites that shortened the rows or moved them to other topics did the same.

**Cause.** A search whose k-th hit is unusually distant gets a calibration of its own. Under `dot` that distance is relative to the longest row, so it hardly
changed when the score halved. The hits were then long rows on any shard, but the search kept the limit of ordinary ones.

**Fix.** Under `dot`, the [key of a calibration](../../crates/shard/src/probing/mod.rs) also has the k-th score over the query's norm, in steps of 1.25.
Forgetting all calibrations after many changes was rejected by reasoning: the searches for a few deleted topics would again share the limit of the majority.

The table has the recall of the first 200 searches after a change, before and after the fix, with the test fixture's exact shards: 8 shards, 40,000 × 64 rows in 100 topics, `k` 10.

| Change | Norms with σ 0.5 | Another seed | σ 0.3, and a common offset |
|---|--:|--:|--:|
| 99% of 50 topics deleted | 0.932, 0.997 | 0.860, 1.000 | 0.875, 0.993 |
| 99% of 10 topics deleted | 0.857, 0.999 | 0.765, 1.000 | 0.904, 0.992 |
| 94% of 50 topics deleted | 0.851, 0.994 | 0.812, 1.000 | 0.926, 0.986 |
| 50 topics scaled by 0.4 | 0.798, 1.000 | 0.807, 1.000 | 0.859, 0.996 |
| 50 topics overwritten with new ones | 0.772, 1.000 | 0.754, 1.000 | 0.878, 0.976 |

Without the fix, `l2` and `cosine` had at least 0.995 in these cases. Doubling the collection with new topics, long rows or sums of topics left at least 0.978 under every metric.

**Cost.** More classes take longer to calibrate, under `dot` only. Without any change of rows, the first 1,000 searches of the first column ask 2.48 shards instead of 1.81,
and the 3,001st to 5,000th ask 1.26 instead of 1.18. Searches for the changed topics ask nearly every shard.

**Test.** `searches_under_dot_keep_their_recall_after_their_hits_are_deleted_or_shortened`, with recalls of 0.97, 0.96 and 0.94 before the fix.
