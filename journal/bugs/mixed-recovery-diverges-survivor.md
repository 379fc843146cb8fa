# Bug: during an upgrade, `proceed-without` marked an intact participant as diverged

Found by an independent tester of the rejoin fixes (a model). The command went to a node of 0.2.0. The upgraded former leader had
uncommitted writes, stopped as diverged, and left no quorum.

**Cause.** Earlier releases send `Waive` without `PrepareEpoch`, so the participant took the new epoch for one that it had missed.

**Fix.** A `Waive` from such a build implies `PrepareEpoch`. As in 0.2.0, that epoch may then replace the uncommitted entries of every participant.

**Test.** `a_recovery_by_the_released_build_replaces_the_uncommitted_write_of_a_participant` in `crates/cli/tests/upgrade` failed with the
fix disabled. `only_the_waiver_of_an_earlier_release_prepares_its_epoch` covers the decision.
