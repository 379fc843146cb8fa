# Bug 15: a returning member overwrote the last copy of lost writes

Found by an independent tester of the log (a model). After `proceed-without` and a purge, the missing member installed a
checkpoint over 50 acknowledged rows.

**Cause.** Divergence was inferred only from log ids up to the node's flushed commit position. A checkpoint has a later
id, and an acknowledged write can be beyond that position.

**Fix.** Before it installs a checkpoint, a node compares its newest applied or logged write with what the next epoch
recovered. It also refuses entries of a later epoch that would replace a logged write. `log/diverged` keeps the verdict
across restarts.

**Cost and limits.** A returning member whose extra writes were never acknowledged stops too, because it cannot tell.

**Tests.** `a_checkpoint_of_a_later_epoch_does_not_replace_lost_writes` and
`entries_of_a_later_epoch_do_not_replace_a_write_that_may_be_committed` in `crates/log/tests/cluster/outages.rs` failed
before the fix. Both scripts pass.

Not covered: a write beyond the flushed commit position is still replaced if the conflicting entry is a recovered one of
the same epoch, as in any change of leader.
