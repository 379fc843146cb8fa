# Bug: during an upgrade, `proceed-without` marked an intact participant as diverged

Found by an independent tester of the rejoin fixes (a model). The command went to a node of 0.2.0. The upgraded former leader had
uncommitted writes, stopped as diverged, and left no quorum.

**Cause.** Earlier releases send `Waive` without `PrepareEpoch`, so the participant took the new epoch for one that it had missed.

**Fix.** A `Waive` from such a build implies `PrepareEpoch`. As in 0.2.0, that epoch may then replace the uncommitted entries of every participant.

**Test.** `only_the_waiver_of_an_earlier_release_prepares_its_epoch` covers only the decision. The script, which needs the binary of 0.2.0, passes.
