# Bug 26: two intact nodes of three elected no leader if one was catching up

Found by an independent tester of the log (a model). The restarted node waited for the third, and the other for a
leader.

**Cause.** A node confirmed its peers' flush records only after it had caught up.

**Fix.** It confirms them, and reports itself as admitted, once its fence is stored, as the model assumes.

**Tests.** `a_node_that_is_catching_up_confirms_the_flush_record_of_a_peer` in `crates/log/tests/cluster/outages.rs`
failed before the fix. The script passes.
