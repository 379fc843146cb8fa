# Bug 56: `member add` failed if the new node's installation took over 15 s

Found by an independent tester of the log (a model). The node became ready and never voted.

**Cause.** A node answers no heartbeat while it installs a checkpoint, which counted as silence.

**Fix.** The leader keeps waiting while the node's reports show that it runs its log and has space.

**Tests.** The script passes. `an_addition_waits_for_a_node_that_reports_without_answering_heartbeats` in
`crates/log/tests/cluster/membership_guards.rs` fails with the fix taken out.
