# Bug: a follower in a state transfer counted as a healthy voter

Found by an independent tester (a model) by reading. A follower that fell behind the retained log without a restart reported `is_voter` and `tidegate_voter` 1, so `TidegateQuorumAtRisk` stayed silent although that node could acknowledge no write.

**Cause.** Only the admission after a start reported a catch-up.

**Fix.** A node reports `catching up with the log` until it has the entries that its leader has purged. Its part in elections is unchanged.

**Cost.** None.

**Test.** `a_follower_in_a_state_transfer_does_not_report_itself_as_a_voter` in `crates/log/tests/cluster/transfers.rs`.
