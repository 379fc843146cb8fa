# Bug 112: LangChain's delete ignored `conditions`

Found by an independent tester of the clients (a model). It deleted a newer version.

**Cause.** `delete` and `add_texts` never read their `kwargs`.

**Fix.** `delete` passes them on. With `conditions` or `request_id` it is a single write, since a second batch
would fail the condition or count as a repeat. `add_texts` follows `batch_size` and refuses unknown names.

**Test.** `test_no_argument_is_ignored` failed before the fix. The tester's script passes.

**Later.** `add_texts` [refuses only arguments that would restrict the
write](langchain-add-refuses-retriever-arguments.md).
