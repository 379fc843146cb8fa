# Bug: a replica that loaded changed rows sends them as a checkpoint

Found by an independent tester of the store fixes (a model). It needs damage that keeps a file's CRC, a lagging replica,
and the intact one down. Two of three replicas then return the wrong vector, in a lasting dispute.

**Cause.** `Markers::get_state` ignores the load mismatch, and an installation does not compare the checkpoint's stored
checksum.

**Fix.** A load mismatch makes the state `disputed`, and such a node sends no checkpoint. A receiver compares the rows
with their saved checksum before it replaces its own, which covers files that were damaged after their source started.
The marker could also be lost in two ways: a sole voter cleared it by agreeing with itself, and an installation cleared it
before it had succeeded.

**Cost.** A lagging replica waits for an intact source. A sole voter with a mismatch keeps serving, but alerts and cannot
send its rows to a new member until an operator acts. Refusing to serve was rejected: the saved checksum can be the wrong
one, after damage in memory. [A later fix](load-mismatch-serves-wrong-row.md) reversed that.

**Tests.** `a_replica_with_a_load_mismatch_sends_no_checkpoint`,
`a_checkpoint_whose_rows_lack_its_checksum_is_not_installed`, `a_sole_voter_does_not_end_its_own_load_mismatch`.
