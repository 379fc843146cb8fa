# Bug: LangChain's time-weighted retriever could not add documents

Found by an independent tester of the import and Python fixes (a model). `current_time` raised `TypeError`.

**Cause.** The fix of bug 112 refused every unknown argument, but retrievers pass theirs on.

**Fix.** `add_texts` refuses only those that would restrict the write: `conditions`, `namespace`, `node_id` and
`request_id`. That [ignored `session`](langchain-ignores-session.md), and was replaced.

**Test.** `test_arguments_of_a_retriever_are_accepted` failed before the fix. The tester's script passes.
