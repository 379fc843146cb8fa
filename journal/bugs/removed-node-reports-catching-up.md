# Bug: a removed node reported "catching up"

Found by a developer (a model). A node that was removed between its admission and the end of its catch-up kept that status.

**Cause.** With a fence, admission no longer checked whether the node is a member.

**Fix.** It reports that the cluster does not list it. The rules of admission are unchanged.

**Test.** `a_replica_that_is_removed_while_it_catches_up_reports_that_it_is_not_a_member`.
