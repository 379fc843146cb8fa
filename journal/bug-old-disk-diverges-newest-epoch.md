# Bug: one old disk made the node with the newest epoch stop as diverged

Found by an independent tester of the rejoin fixes (a model). After two forced recoveries, all nodes rebooted, one from a disk of the
first recovery. The only node with the second recovery's writes stopped as diverged, and its status advised moving them away.

**Cause.** A quorum with a lower epoch that the node had skipped counted as proof of a later recovery. Old disks look the same.

**Fix.** Only peers whose latest answer names a leader count towards that quorum.

**Limits.** By reading: if a fast clock gave an abandoned epoch the higher number, and its node returns while the others have no leader,
the higher number wins and the others stop as diverged. They keep their files.

**Test.** `old_disks_of_an_abandoned_epoch_do_not_stop_the_node_with_the_newest_epoch` failed 3 of 3 runs before the fix. The script passes.
