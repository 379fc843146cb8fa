# Bug: a LangChain delete that had partly applied raised a "did not apply" code

Suspected by an independent tester of the clients (a model), and reproduced with a scripted node.

**Cause.** More than 10,000 ids are deleted in several writes, and the error of a later one was raised unchanged.

**Fix.** The ids' lengths are checked before the first write. A failure after it becomes `OUTCOME_UNKNOWN`, with the
cause and the number of ids already processed. `NOT_FOUND` still means that nothing is left to delete.

**Test.** `test_partly_applied_delete_is_not_reported_as_refused`.
