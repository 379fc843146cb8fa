# Bug: `session=None` or `filter=None` replaced those of a LangChain retriever

Status: fixed

Found as a lead by an independent tester of the clients (a model). A retriever for one tenant then searched with the store's session or without a filter, and returned other tenants' documents.

**Cause.** LangChain merges a call's arguments over the retriever's. Everywhere else in the store, `None` means that the argument is absent.

**Fix.** The retriever drops these two arguments if they are `None`, in searches and in adds.

**Test.** `test_none_keeps_the_session_and_the_filter_of_a_retriever` failed before the fix.
