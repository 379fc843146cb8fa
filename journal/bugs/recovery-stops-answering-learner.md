# Bug: `proceed-without` stopped a learner as diverged, although no disk was lost

Found by an independent tester (a model), and reproduced by a developer (a model). The learner had an uncommitted write of a deposed leader, and answered the command.

**Cause.** Only voters were told that the new epoch has all their committed entries. The learner took the replacement of its write for the loss of an acknowledged one.

**Fix.** Every answering member is told. The argument is the same: within an epoch, the newest log has every entry that an older one has committed.

**Cost.** None.

**Test.** `a_forced_recovery_replaces_the_uncommitted_writes_of_a_learner` in `crates/log/tests/cluster/learners.rs`.
