# Bug 44: the leader trained layouts forever with two collections on small index nodes

Found by an independent tester of the shards (a model). There were 19 trainings in 40 s, and `--wait` never returned.

**Cause.** Once the largest collection chose one shard, training skipped the others. The planner then saw large
collections that had never been trained.

**Fix.** Training reports every collection that has the planner's minimum of rows, as placed by hash if it skips it.

**Test.** `every_large_collection_counts_as_trained_when_the_first_selects_one_shard` failed before the fix. The script
passes.
