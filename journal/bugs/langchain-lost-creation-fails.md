# Bug: a LangChain store failed if another client created its collection first

Found by the developer (a model) who worked on [concurrent changes of `text_attributes`](langchain-overwrites-concurrent-text-attributes.md). The add raised `ALREADY_EXISTS` and stored nothing.

**Cause.** A creation with other `text_attributes` is refused. The store and the mock node of its test both expected it to succeed.

**Fix.** The store repeats the creation without them, which checks the other settings, and then adds its `text_key`. That costs one more write in this case.

**Test.** The case `concurrent-creation` of `test_first_document_keeps_other_text_attributes`, whose mock now refuses as a node does, failed before the fix.
