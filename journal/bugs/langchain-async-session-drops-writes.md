# Bug: with an `AsyncSession`, the LangChain store reported writes that it never sent

Found by an independent tester of the clients (a model). `aadd_texts` returned ids and stored nothing.

**Cause.** The store calls its session synchronously, and discarded the coroutines.

**Fix.** Passing or assigning an `AsyncSession` raises `TypeError`.

**Test.** `test_asynchronous_session_is_refused`.
