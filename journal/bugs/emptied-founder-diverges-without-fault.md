# Bug 1: a founder that refilled its disk elected itself

Found by an independent tester of the log (a model). The first node of a grown cluster, emptied as the manual says, led
alone, returned a deleted row and acknowledged a write that was then lost.

**Cause.** Its log prefix named it as the only voter. Elections were enabled as soon as it had a fence, and a sole voter
sends no vote request, which is where the fence was checked.

**Fix.** Elections and leadership transfers wait until the log has reached the fence and the vote has the fence's term.
A node whose log is below its fence first writes `log/missing-entries`, so it does not admit itself after a reboot
either, with or without seeds.

**Cost and limits.** A node that is behind at its start writes and removes one small file.

**Tests.** `a_refilling_founder_does_not_elect_itself` and
`a_founder_that_reboots_during_its_refill_does_not_elect_itself` in `crates/log/tests/cluster/growth.rs` failed before
the fix. The scripts grow a first node that has no seeds, which [bug 5's
fix](emptied-founder-starts-second-database.md) refuses, so they ran through a wrapper that restarts that node with
seeds first. All three then passed. One earlier run of `emptied_founder_diverges_without_fault` failed in its setup: the
new nodes were not ready with 2,000,000 rows within 60 s, in a debug build on a loaded machine.

The simulation now also grows from one node. Of 100 seeds of `--replicas 3 --founders 1 --seconds 10`, 16 fail if
elections are enabled at the fence, 9 if silent seeds and missing entries are ignored (bug 2), and none with the fixes.
