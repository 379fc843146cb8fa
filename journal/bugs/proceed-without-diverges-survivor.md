# Bug: `proceed-without` marked an intact participant as diverged

Found by an independent tester of the rejoin fixes (a model). A former leader with uncommitted writes took part in a forced recovery,
was told to move its directory away, and left the cluster without a quorum. The fix of bug 15 had introduced this.

**Cause.** Any logged write that a later epoch replaced counted as possibly acknowledged, even if the recovery had seen that log.

**Fix.** Before any waiver, the command has each participant store the new epoch in `log/recovery-epoch`. That epoch may replace
the node's uncommitted entries. A participant whose log is of an earlier epoch than the newest log is left out, because it can hold
the last copy of writes that the earlier recovery lost. The cost is one new peer request, sent only to builds that know it.

**Test.** `a_forced_recovery_replaces_the_uncommitted_writes_of_a_participant`. It also settles a lead, that terms above 2^53
lose precision: the status, and so the metric, already gives the term within its epoch.
