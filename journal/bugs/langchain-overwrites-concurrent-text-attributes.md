# Bug: the LangChain store can undo a concurrent change of `text_attributes`

Status: open

Found by the developer (a model) who fixed [the stale reads of that list](langchain-drops-text-attributes.md). A store that adds its `text_key` to an existing
collection reads the list and then replaces it. A change that commits in between is lost, such as that of a store with another `text_key`. No row is lost.

**Why it is open.** `update_collection` has no condition, and a later read cannot show what was overwritten. The fix is a condition on the previous list,
or an operation that adds a name. Either changes a logged command.

**Attempt.** A command `AddTextAttributes` passed the test, and was withdrawn. Earlier builds of cluster version 4 cannot decode it, and report the same release and version as later ones,
so a rolling upgrade from them would make replicas diverge. It needs cluster version 5. A check on the leader would have to hold back the log until all earlier entries are applied, and an earlier leader would skip it. That was not built.

**Workaround.** Create the collection with all its `text_attributes`. The store then never updates it.

**Test.** `test_update_between_the_read_and_the_write_is_kept` in `clients/python/tests`, as an expected failure.
