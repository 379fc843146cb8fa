# Bug: LangChain's `delete` succeeded if the collection of a condition was missing

Found by an independent tester of the API (a model).

It deleted nothing and returned `True`.

**Cause.** The store took every `NOT_FOUND` to mean that its own collection had no document yet.

**Fix.** With `conditions`, it ignores the error only if its own collection is absent.

**Test.** `test_delete_reports_the_missing_collection_of_a_condition` failed before the fix.
