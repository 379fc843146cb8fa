# Bug: a checkpoint from a 0.2.0 source replaced the last copy of lost writes

Found by an independent tester of the membership fixes (a model). It needed `proceed-without` in a cluster of mixed releases.

**Cause.** The check of [bug 15](returning-member-loses-last-copy.md) asked the source for its epoch starts, and 0.2.0 reports none.

**Fix.** The check reads them from the checkpoint, where every release stores them. A checkpoint from before the missed epoch
has none; it is refused if its log id shows that it replaces a logged write.

**Test.** `a_checkpoint_of_the_released_build_does_not_replace_lost_writes` in `crates/cli/tests/upgrade` failed before the fix. The script passes.
