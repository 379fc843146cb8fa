# Bug 100: `bulk_load` raised, and its batches committed afterwards

Found by an independent tester of the clients (a model). Thousands of rows appeared behind the delete that was to
undo a failed load.

**Cause.** The first failed batch raised at once, and up to three others that had been sent were only forgotten.

**Fix.** After an error, of the server or of encoding, no batch starts and the pending ones run to their results.
If one stays open, the load raises `OUTCOME_UNKNOWN`. A failure can now take up to `batch_timeout_ms` to be
reported. An interrupt or a cancellation still returns at once.

**Test.** `test_failed_bulk_load_awaits_its_other_batches` failed before the fix. The tester's script passes.
