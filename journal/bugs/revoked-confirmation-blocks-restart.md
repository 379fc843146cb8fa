# Bug 27: a node that was down while a peer restarted could not use its flush record

Found by an independent tester of the log (a model). Two intact nodes of three did not recover.

**Cause.** Every admission revoked the confirmations of members that were down.

**Fix.** A node whose own record is confirmed keeps each confirmation that a quorum of the confirmed nodes holds. The
record model checks this function, `find_valid_confirmations`.

**Alternatives.** Keeping all confirmations of a confirmed record is unsafe: the model rejects it as `KeepIfConfirmed`.

**Tests.** `a_restart_keeps_the_confirmation_of_a_stopped_member` in `crates/log/tests/cluster/outages.rs` failed before
the fix. The script passes.
