# Bug: a short outage made a replica that was too small drop the old layout

Found by an independent tester of the sharding fixes (a model).
A rebalance began while one index node was paused for 10 s, and never ended.

**Cause.** The [fix of bug 135](relayout-vacates-most-replicas.md) checked that the largest replicas can hold the new
layout. While those had to keep serving, a smaller one was vacated, and used up the quota of half of the replicas.
No release has this bug.

**Fix.** A replica other than the largest candidate is vacated only if the rest of the quota, at its capacity, holds the
shards that the vacated replicas cannot.

**Test.** `an_outage_does_not_vacate_a_replica_too_small_for_the_next_layout` failed before the fix. The script passes.
