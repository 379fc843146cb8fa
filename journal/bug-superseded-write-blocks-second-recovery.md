# Bug: an unacknowledged write made a second `proceed-without` fail

Found by an independent tester of the rejoin fixes (a model). A leader died with an uncommitted write, and missed a forced recovery.
In a second recovery it stopped as diverged, which left no quorum.

**Cause.** Any conflict with the leader of a missed epoch counted as a lost write, even if an ordinary election had replaced that write before.

**Fix.** A conflicting entry of the node's own epoch, with a term above that of its last entry, may replace its uncommitted entries.

**Limits.** By reading: the node still stops if the first conflicting entry that it receives is of the later epoch. It also cannot tell
whether the conflicting entry was ever committed, so with five voters a recovery may replace a write that a still later leader committed.

**Test.** `a_write_superseded_in_its_own_epoch_does_not_block_a_second_forced_recovery` failed 3 of 3 runs before the fix. The script passes.
