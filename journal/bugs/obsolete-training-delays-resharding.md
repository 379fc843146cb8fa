# Bug: a change of the shards waits for the training of an obsolete layout

Found by four sharded fault runs on half a core each, whose shard maps did not settle in 90 s. A developer (a model) found an obsolete training in the log of each.

**Cause.** A leader trains one layout at a time, and always finished it, even if an operator had asked for another meanwhile. A deposed leader finished its training too.

**Fix.** A training ends before its next collection if the requested shard count, placement or rebalance count has changed, or if the node no longer leads.
The planner's own changes of mind cancel nothing, so a growing cluster still finishes its trainings.

**Test.** `a_training_can_be_cancelled_before_each_collection` covers the cancellation, but not its conditions. Those were seen in the logs of
`sharded_cluster_keeps_promises_through_crashes_and_partitions`. With three copies on two cores, all three failed before the fix, and one after it:
[one training alone](../decisions/verification/intermittent-tests.md#not-fixed) can take 90 s there.

**Cost.** None known.
