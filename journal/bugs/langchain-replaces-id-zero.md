# Bug 111: LangChain replaced the id 0

Found by an independent tester of the clients (a model). The document got a UUID, so its delete missed.

**Cause.** Any false id counted as missing. Separately, LangChain drops the documents' own ids if `ids=None` is
passed.

**Fix.** Only `None` and the empty string are missing. `add_documents`, `from_documents` and their asynchronous
forms treat `ids=None` as absent.

**Test.** `test_id_zero_is_kept` and `test_ids_none_keeps_the_ids_of_documents` failed before the fix. The tester's
script passes.
