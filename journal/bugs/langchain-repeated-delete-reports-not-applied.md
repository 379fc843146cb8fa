# Bug: the repeat of a large LangChain delete raised a "did not apply" code

Found by an independent tester of the client fixes (a model). The first batch of 15,000 ids timed out and committed.
The repeat with `error.request_id` raised `INVALID_ARGUMENT`.

**Cause.** The error had the first batch's `request_id`, and a call with an id is one write of at most 10,000 ids.

**Fix.** An error of a delete with several batches has no `request_id`, so the repeat is split again.

**Cost.** The repeat is a new delete, as it already was after a later batch failed. Its error describes only itself.

**Test.** `test_delete_can_be_repeated_with_the_request_id_of_its_error`.
