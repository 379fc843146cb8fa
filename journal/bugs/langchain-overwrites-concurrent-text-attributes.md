# Bug: the LangChain store can undo a concurrent change of `text_attributes`

Status: fixed

Found by the developer (a model) who fixed [the stale reads of that list](langchain-drops-text-attributes.md). A store that adds its `text_key` to an existing
collection reads the list and then replaces it. A change that commits in between is lost, such as that of a store with another `text_key`. No row is lost.

**Cause.** `update_collection` had no condition, and a later read cannot show what was overwritten.

**First attempt.** A command `AddTextAttributes` passed the test, and was withdrawn. Earlier builds of cluster version 4 cannot decode it, so a rolling upgrade from them would make replicas diverge.

**Fix.** The update has `expected_text_attributes`, which [the leader checks](../decisions/log/leader-preconditions.md). After a refusal, the store reads the list again.

**Later.** An independent tester of that fix (a model) starved the update with repeated creations of its collection, because the leader waited for each. It now waits only for commands that can change the list.
The test is `a_repeated_creation_does_not_delay_an_update_of_text_attributes`.

**What remains.** During an upgrade, a node of an earlier build ignores the condition.

**Tests.** `test_update_between_the_read_and_the_write_is_kept` in `clients/python/tests` was an expected failure. `one_of_the_updates_that_expect_the_same_text_attributes_applies` races 12 updates over three nodes.
