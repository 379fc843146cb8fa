# Bug: LangChain's `add_documents` stored nothing from an iterator

Found by an independent tester of the clients (a model). `add_documents(loader.lazy_load())` returned `[]` without an error.

**Cause.** Collecting the ids exhausted the iterator.

**Fix.** `add_documents` and `from_documents`, which the asynchronous methods call, make a list first.

**Test.** `test_documents_may_be_an_iterator` failed before the fix. The tester's script passes.
