# Bug: forced recoveries by two releases marked the healthy majority as diverged

Found by an independent tester of forced recovery (a model). The first ran on 0.3.0, and the second on 0.2.0.

**Cause.** The first epoch is the Unix time and the second is 1, so the abandoned one won.

**Fix.** A node sends no vote request and no entries to an earlier release on [another branch](../decisions/log/epoch-branches.md), and accepts none from it.

**Cost.** After a forced recovery, each vote request and each stream of appends to an earlier release takes one more round trip.

**Tests.** `an_abandoned_epoch_does_not_stop_a_majority_of_the_released_build` and
`an_abandoned_node_of_the_released_build_does_not_stop_the_majority` in `crates/cli/tests/upgrade` failed before the fix. The script passes.
