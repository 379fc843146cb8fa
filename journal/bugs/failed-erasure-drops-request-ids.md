# Bug 14: an I/O error in a purge made the store forget request ids

**Found by:** An independent tester of the log (a model).

**How it showed:** After a failed purge and a restart, a repeated upsert applied again and restored a deleted row.

**Cause:** A checkpoint job failed in the unfinished erasure before it had kept the request ids that only it carried.

**Fix:** The job keeps them before anything that can fail.

**Tests:** `a_checkpoint_that_fails_in_an_unfinished_erasure_forgets_no_request_id` failed before the fix. The script
passes.
