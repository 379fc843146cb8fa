# Bug 32: `member remove` counted a replica without space as up

Found by an independent tester of the operator's tools (a model). The change could never commit, and all writes stopped.

**Cause.** A voter counted as live if it sent reports.

**Fix.** It must also have the entries that were committed when the check began, and no space alarm. Alarms are ignored
if they already stop writes, so that a full cluster can get larger members.

**Tests.** `a_replica_without_space_does_not_count_toward_the_remaining_quorum` in
`crates/log/tests/cluster/membership_guards.rs` failed before the fix. The script passes.
