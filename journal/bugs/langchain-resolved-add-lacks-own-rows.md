# Bug: after a large LangChain add lost its response, the token did not name its rows

Status: fixed

Found as a lead by an independent tester of the clients (a model). The add succeeded, but the session's next searches were not certain to score its newest rows.

**Cause.** The store [asks for the outcome](langchain-large-add-not-atomic.md) with a write that has no rows, and a node names the rows of the request that it answers.

**Fix.** Once the add is known to have applied, the store repeats its last 16 rows with the same `request_id`. The first question stays without rows, so that a lack of space cannot refuse it.

**What remains.** If that repeat fails too, the add still succeeds, and its token covers the rows without naming them.

**Test.** `test_token_names_the_rows_of_a_large_add_whose_response_was_lost` failed before the fix.
