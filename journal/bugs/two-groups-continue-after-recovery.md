# Bug: two groups can continue after a recovery that accepts data loss

Status: open

Both cases come from reading the code, and neither was reproduced.

- A [minority's epoch](../decisions/log/minority-recovery.md) is named by a second. If the old quorum runs its own recovery in that second, both groups get the same epoch, and neither stops at their first contact.
- A member that `proceed-without` has waived, and that has not heard of the recovery, keeps its [confirmations](promoted-standby-admits-old-disk.md). It can continue the earlier epoch with an old disk of another member.
