# Bug: `shards --wait` did not return while new collections were loaded

Found by an independent tester (a model). A removed node had no copies after 4 s, but the command returned only when a client stopped filling new collections.
This probably explains a removal that was once [unfinished after 135 s](../decisions/verification/promise-check-0.4.md#after-the-last-three-fixes).

**Cause.** `remove-node`, `set` and `rebalance` waited for `is_settled`, and each new collection is a reason for another layout.

**Fix.** `remove-node` [waits for its node](remove-node-wait-succeeds-while-node-has-copies.md). The others wait for the new field `is_change_complete`. The planner sets it once
only retraining is left, and keeps it until the settings, the rebalance count or the nodes change.

**Cost.** One more field in the shard status and in the exchange of reports, which 0.3.0 ignores. With a leader of that release the wait is as before. A change of `--copies`,
and any wait after an election, still lasts until the layout that is being built is active.

**Tests.** `a_change_completes_while_new_collections_cause_one_layout_after_another`, `a_change_is_not_complete_when_only_the_previous_one_has_released_its_copies` and `a_wait_ignores_the_changes_that_follow_its_own`.
