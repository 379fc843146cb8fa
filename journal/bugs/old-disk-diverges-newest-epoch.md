# Bug: one old disk made the node with the newest epoch stop as diverged

Found by an independent tester of the rejoin fixes (a model). After two forced recoveries, all nodes rebooted, one from a disk of the
first recovery. The only node with the second recovery's writes stopped as diverged, and its status advised moving them away.

**Cause.** A quorum with a lower epoch that the node had skipped counted as proof of a later recovery. Old disks look the same.

**Fix.** At first, only peers that named a leader counted towards that quorum. Without a leader the higher number still won, even if it came
from a fast clock. Now [neither branch wins](../decisions/log/epoch-branches.md) without a leader, and the operator chooses.

**Test.** `old_disks_of_an_abandoned_epoch_do_not_stop_the_node_with_the_newest_epoch` failed 3 of 3 runs before the fix. The script passed with the first fix.
`an_operator_chooses_between_branches_that_have_no_leader` failed before the second.
