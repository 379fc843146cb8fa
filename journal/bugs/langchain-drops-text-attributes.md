# Bug: the LangChain store removed a collection's other text attributes

Found as a lead by reading, and confirmed by a developer (a model) with a mock node. With `search_mode` `"text"` or `"hybrid"`, the first added document
replaced `text_attributes` of `["title"]` by `["page_content"]`. Text searches then missed the titles, without an error.

**Cause.** The store sent the list that it had read, plus its own name. A new session could read that list from a lagging replica. And if the collection
seemed absent, the store assumed an empty list, although a creation also succeeds when another client has created it first.

**Fix.** The read is strong. A new collection gets the name with its creation, and is read again afterwards.
A [concurrent change of an existing collection](langchain-overwrites-concurrent-text-attributes.md) can still be lost.

**Cost.** One or two round trips to a quorum when a store prepares its collection.

**Test.** All five cases of `test_first_document_keeps_other_text_attributes` failed before the fix.
