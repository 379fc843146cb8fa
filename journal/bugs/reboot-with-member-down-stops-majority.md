# Bug 31: with one member of three down, a reboot of another stops the cluster

Status: open

It is accepted, and documented as [a limit](../../docs/reference/limits.md#indistinguishable-cases).

Found by an independent tester of the documented limits (a model). No write commits until the missing member returns or
an operator runs `proceed-without`.

**Cause.** A reboot erases the flush record, the only local proof that a disk is current.

**Why no fix is safe.** Let r0 be down and r1 rebooted, and compare two histories:

1. r0 leads, and r2 is cut off. r0 and r1 acknowledge a write. r0 stops, and r1 returns with a disk image from before it.
2. The same, but there was no write, and r1's disk is current.

r1 and r2 have the same state in both. Any rule that proceeds in the second loses the write in the first, which has only
one old disk. A marker of a clean shutdown does not help, because an image can contain it.

**What the argument leaves out.** It needs r0 to have possibly led. In the script the survivor r2 has led without a
restart, but that is no proof either: while r2 heard nothing, r0 and r1 may have elected r0 and committed a write, before
r1 went back to the image. Only a bound on time or a witness outside the disk could exclude that, and the guarantees
depend on neither. A setting that declares disks trustworthy would only move the loss to the operator.

**Test.** `a_rebooted_node_waits_for_a_missing_member` in `crates/log/tests/cluster/recovery.rs` shows the wait, and
`an_old_disk_forms_no_quorum_that_lacks_an_acknowledged_write` the first history.
`a_rebooted_node_recovers_while_a_member_is_down` in `outages.rs` is marked as expected to fail.
