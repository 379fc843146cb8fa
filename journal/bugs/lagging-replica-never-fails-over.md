# Bug 43: a lagging replica's index nodes never asked other replicas

Found by an independent tester of the shards (a model). With a follower 500 ms behind, 34 of 40 searches with
`timeout_ms: 250` failed.

**Cause.** A call ended after three refusals, and every attempt began with the same three copies.

**Fix.** After a refusal, the next copy is a healthy one of a replica that has not refused. A repeated attempt goes on
through all such replicas, which covers three lagging replicas of five or more. If all lag, it sends one subquery to
each replica instead of three in all.

**Test.** `a_coordinator_in_a_lagging_replica_finds_the_current_replica` failed before the fix. The script passes 2 of
2, with medians of 19 and 23 ms.

We did not restore the limit of two live copies that [hedging](../decisions/clients/hedging.md) lists as removed: it refuses a search that a
third copy could answer, which is this bug. For the other removed behavior,
`a_slow_log_node_delays_a_search_only_until_its_hedge` shows that the present code answers within 20 ms, and asks a slow
log node in under 5% of the searches.
