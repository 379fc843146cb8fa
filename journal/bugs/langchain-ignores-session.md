# Bug: LangChain's `add_texts` ignored `session=`

Status: fixed

Found in a trial of release 0.3.0 (by a model). The write used the store's session, so the user's token stayed empty and
the user's next search could miss the document. Searches refused the same argument.

**Cause.** `add_texts` refused four named arguments and ignored all others, because
[a retriever passes `current_time` on](langchain-add-refuses-retriever-arguments.md).

**Fix.** Every method uses `session`, since a server shares one store among its users. `add_texts` refuses every unknown argument,
and gives `current_time` the meaning that it has in that retriever. Three more cases of the same kind were fixed:

- `as_retriever(k=1, filter=…, session=…)` dropped all three, because pydantic ignores unknown fields. They are now search arguments.
- A retriever's `add_documents` did not get the session of its `search_kwargs`.
- `delete([], conditions=…)` sent nothing, so it checked neither the conditions nor the names of its arguments.

**Test.** All 26 cases of `clients/python/tests/test_langchain_sessions.py` failed before the fix.
