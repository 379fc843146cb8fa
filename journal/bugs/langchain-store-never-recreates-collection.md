# Bug 113: LangChain could not add again after `delete_collection`

Found by an independent tester of the clients (a model). Every `add_texts` raised `NOT_FOUND`.

**Cause.** The store created its collection only once.

**Fix.** On `NOT_FOUND` it creates the collection and loads again.

**Test.** `test_deleted_collection_is_created_again` failed before the fix. The tester's script passes.
