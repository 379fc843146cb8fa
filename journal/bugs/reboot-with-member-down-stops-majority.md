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

It does not help if r2 was the leader. While r2 heard nothing, r0 and r1 may have elected r0 and committed a write, before
r1 went back to the image. A rule therefore needs an input that differs between the histories:

| Input | Why it is no fix |
|---|---|
| The time for which r2 heard nothing | It needs a bound on clock rates and pauses, on which no guarantee depends. A reboot also outlasts an election. |
| r2 learns of each entry before r1 acknowledges it | Every write would need all three nodes. |
| A counter outside the disk, such as in a TPM | A snapshot of a virtual machine can contain it. |
| A setting that declares disks trustworthy | It moves the loss to the operator, who has `proceed-without` for that. |

**What the argument does not cover.** It holds for a crash or a power loss of r1, and whenever r2 is cut off or reboots too.
Before a planned reboot, r1 could hand its final state to r2, which would keep it in memory and vouch for a matching disk once.
r1 must then give up its flush record, or it could run with r0 in between and return to an image of that final state.
So r1 could no longer restart with r0 if r2 failed meanwhile, which it can today. That protocol would exchange one outage for
a rarer one, and needs its own model check. It was not built.

**Test.** `a_rebooted_node_waits_for_a_missing_member` in `crates/log/tests/cluster/recovery.rs` shows the wait, and
`an_old_disk_forms_no_quorum_that_lacks_an_acknowledged_write` the first history.
`a_rebooted_node_recovers_while_a_member_is_down` in `outages.rs` is marked as expected to fail.
