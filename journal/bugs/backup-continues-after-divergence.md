# Bug: a backup succeeded although its node was divergent or disputed

**Found by:** An independent tester of release 0.3.0 (a model), after a review of the code (a model).

**How it showed:** A node became divergent 1 s into a backup of 10 s. The command exited with 0, and the restored vector was wrong.

**Cause:** A dump tested its node only at the start, and never for a dispute.

**Fix:** A dump tests its node before each message and at its end. The error is `FAILED_PRECONDITION`, because after a retryable
one the backup would keep the rows and continue on another node. For the same reason, `--resume` refuses such an unfinished backup.
`backup` sets the new field `refuse_disputed`. `export` does not, since operators compare exports to end a dispute.

**Costs and limits:** No backup is possible while all replicas are disputed. A backup that ends in the seconds before the
comparison, or whose node dies in them, can still have wrong rows.

**Test:** `a_dispute_refuses_a_backup_and_a_divergence_ends_a_dump`.
