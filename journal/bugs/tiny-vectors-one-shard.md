# Bug 137: tiny vectors all landed in one shard, and the map never settled

Found by an independent tester of the shards (a model). Components near 1e-30 put all 40,000 rows in one of 8 shards.

**Cause.** The projection's scale is capped, so it cannot separate such rows. Training accepted the uneven placement,
which the planner then replaced by an equal one.

**Fix.** Training applies the planner's test of imbalance to a sample, and places the collection by hash if it fails,
whatever the reason. Its searches then ask every shard. The function that stored layouts use is unchanged.

**Test.** `tiny_vectors_are_divided_evenly` failed before the fix. The script passes.
