# Bug 135: three of four replicas dropped the old layout

Found by an independent tester of the core (a model). One replica carried all searches until the switch.

**Cause.** Replicas dropped it until half held the complete new layout, which none of them could. Nothing counted those
that had dropped it.

**Fix.** The planner counts them, and stops at half. It starts only if the larger half can hold the new layout together,
and takes the largest first. If such a replica then loses a node, the change can wait for it.

**Test.** `at_most_half_of_the_replicas_drop_the_active_layout` failed before the fix. The script passes.
