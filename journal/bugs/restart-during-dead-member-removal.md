# Bug 24: a restart during the removal of a dead member stopped the cluster

Found by an independent tester of the operator's tools (a model). One survivor waited for the dead member, and
`proceed-without` was refused.

**Cause.** The two survivors and the command each used another set of voters, and the first survivor's admission revoked
its confirmation of the other's flush record.

**Fix.** The fixes of [bug 23](interrupted-leader-removal-deadlocks.md) and [bug
27](revoked-confirmation-blocks-restart.md).

**Tests.** `a_restart_during_the_removal_of_a_stopped_member_recovers` in `crates/log/tests/cluster/outages.rs` failed
before the fix. The script passes.
