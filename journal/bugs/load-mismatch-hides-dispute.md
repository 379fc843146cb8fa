# Bug: a load mismatch hides a dispute, and a wrong row replaces the intact copies

Found by an independent tester of the checksum fixes (a model). One replica had a wrong row from its log, another had a load
mismatch in a different row, and the third lagged. All three ended `consistent`, with the wrong row.

**Cause.** A regression of a2176bb, in which no dispute started with a replica that had a load mismatch. The first replica
sent its checkpoint to the third, and the two outvoted the second.

**Fix.** That change is reverted, with its changes to tests.

**Cost.** [A dispute with a dead replica](dispute-with-dead-replica-stops-majority.md) again stops the others also
after damage to a checkpoint.

**Tests.** `a_load_mismatch_of_the_opponent_does_not_let_a_damaged_replica_send_its_rows`,
`a_dispute_outlasts_silence_also_if_the_opponent_has_a_load_mismatch`.
