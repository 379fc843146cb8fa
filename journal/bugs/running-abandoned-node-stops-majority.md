# Bug: a resumed node of an abandoned epoch marked the healthy majority as diverged

Found by an independent tester of forced recovery (a model). It needed two forced recoveries, the first under a fast clock.

**Cause.** The higher term won, and [the guards against an abandoned higher epoch](clock-reset-reverses-recovery-epochs.md)
acted only at a start.

**Fix and cost.** Nodes of [different branches](../decisions/log/epoch-branches.md) refuse each other's requests and responses.

**Test.** `a_running_node_of_an_abandoned_epoch_does_not_stop_the_majority` failed before the fix. The script passes.
