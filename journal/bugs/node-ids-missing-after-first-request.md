# Bug: `list_node_ids` could be empty after the first request

Found by an independent tester of the clients (a model).

**Cause.** The status request ran beside the first request, possibly on another URL.

**Fix.** While a node is connected, `list_node_ids` waits up to 5 s for the first list of members.

**Test.** `test_node_ids_are_listed_after_the_first_request` failed before the fix.
