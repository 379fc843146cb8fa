# Bug: a read during a state transfer returned an invalid token

Found by an independent tester of client histories (a model). A member returned after a lossless `proceed-without` and installed a checkpoint. A read with a
long `max_staleness_ms` on it got a token of the old epoch with a timestamp of the new one, which every node refuses.

**Cause.** The node published the checkpoint's rows before its epochs. Applying an entry has the opposite order.

**Fix.** It publishes the epochs after the last step of the installation that can fail, and before the rows.

**Test.** `the_epoch_of_a_checkpoint_is_known_before_its_rows_are_visible`.
