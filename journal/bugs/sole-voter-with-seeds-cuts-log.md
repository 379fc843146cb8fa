# Bug 3: a sole voter with seeds cut its damaged log

Found by an independent tester of the log (a model). After one flipped bit it served 100 of 300 rows.

**Cause.** Having seeds counted as having peers. The first frame of the next start then erased the evidence of the loss.
Damaged rows were moved aside for the same reason.

**Fix.** A sole voter keeps the file `log/sole-voter`. With it, damage to the log or the rows makes the node refuse to
start and change nothing. Any other loss is stored in `log/missing-entries` before a frame is written, and keeps the
node from admitting itself.

**Alternatives.** The last readable membership cannot decide this, because the damage may precede the shrink.

**Tests.** `a_sole_voter_with_seeds_does_not_cut_its_log` in `crates/log/tests/cluster/sole_copy.rs` failed before the
fix. `the_last_replica_does_not_set_its_damaged_rows_aside` covers the rows. Both scripts pass.
