# Bug: a removed leader kept committing writes

Found by a design review (a model), by reading. No loss was reproduced.

**Cause.** A leader serves for 150 ms after its own removal is committed, and longer if it is paused. By then a
restarted node no longer asks it for a report. So it could count an acknowledgement that its sender had lost with its
disk, and that the sender's new fence did not cover.

**Fix.** A leader that removes itself finishes its batches in flight, and appends no other until it has stepped down.

**Cost.** Writes pause during the removal of the leader, for two commits and 150 ms before the handover.

**Test.** `a_leader_appends_no_write_after_its_removal` in `crates/log/tests/cluster/membership_guards.rs` fails with
the fix taken out.
