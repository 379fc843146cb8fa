# Bug: an unacknowledged write made a second `proceed-without` fail

Found by an independent tester of the rejoin fixes (a model). A leader died with an uncommitted write, and missed a forced recovery.
In a second recovery it stopped as diverged, which left no quorum.

**Cause.** Any conflict with the leader of a missed epoch counted as a lost write, even if an ordinary election had replaced that write before.

**First fix.** A conflicting entry of the node's own epoch with a higher term could replace its uncommitted entries. That was unsafe:
such an entry may never have been committed, and with five voters it replaced a write that a still later leader had committed.

**Fix.** Each participant stores in `log/recovered-logs` the last position that any of them knew to be committed before the recovery.
A returning node asks the leader for it, and drops logged writes only if that position is at or after the end of its own log. It no
longer matters which conflicting entry arrives first, or whether a checkpoint does.

**Cost.** A leader has no such record if it took no part in the recovery, or if it or the command's receiver ran an earlier release.
The node then stops and keeps its files.

**Test.** `a_write_superseded_in_its_own_epoch_does_not_block_a_second_forced_recovery` failed 3 of 3 runs before the first fix, and
`an_uncommitted_term_does_not_supersede_the_last_copy_of_a_committed_write` before the second.
`a_member_whose_writes_a_committed_term_superseded_rejoins` covers a short new term and a checkpoint; it also passed before the second.
