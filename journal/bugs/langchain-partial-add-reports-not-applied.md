# Bug: `add_texts` raised `INVALID_ARGUMENT` after it had stored documents

Found by an independent tester of the clients (a model).

170 of 300 documents stayed under ids that the caller never got, so a document that was deleted after the repeat was still found.

**Cause.** The store passed on the error of one batch of `bulk_load`.

**Fix.** If another batch has committed, the store deletes the rows whose ids it generated. It keeps the code only if that leaves no row, and otherwise
raises `OUTCOME_UNKNOWN`. Checking each document first would repeat the server's rules, and would not cover a full disk or a revoked key.
After an unanswered batch it deletes nothing, since that batch could commit afterwards.

**Test.** All cases of `test_refused_batch_leaves_no_row_that_the_error_denies` failed before the fix.
