# Bug: members that reboot just after a removal wait for the removed node

Found by an independent tester of forced recovery (a model). The window is about 0.5 s, and `proceed-without` recovers.
Release 0.2.0 passes.

**Cause.** The commit position is stored only with the next frame, so the removal looks uncommitted.

**Fix.** Before the command returns, the leader asks each running voter to flush the commit position. One more entry would not do: a
removed leader cannot append it.

**Test.** `members_that_reboot_just_after_a_removal_do_not_wait_for_the_removed_node`.

**Cost.** One round trip and flush for each change.
