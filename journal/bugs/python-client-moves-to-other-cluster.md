# Bug: a starting node's member list moved the Python client to another database

Found by an independent tester of the clients (a model).

The client then acknowledged writes there, although two of three members had only been down.

**Cause.** A status that was not ready replaced the count of listed members, so one URL counted as every member's.

**Fix.** Such a status only adds members, as in the Rust and TypeScript clients. Nor does it make a pinned `node_id` invalid.

**Test.** `test_list_of_a_starting_node_does_not_make_one_url_the_whole_cluster` failed before the fix.
