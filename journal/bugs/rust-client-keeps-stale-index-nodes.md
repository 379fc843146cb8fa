# Bug 117: the Rust client kept the index nodes of a lost cluster

An independent tester of the clients (a model) found it. After a restore at the same URL, every search with a new token got
`INVALID_TOKEN` from an old index node.

**Cause.** The client kept its index nodes when a status listed no ready one, and used them while they were merely reachable.

**Fix.** Searches go to the log nodes unless one of them is ready, as in Python. A ready node's status without index nodes
clears them. They also share the client's [cluster binding](client-mixes-two-clusters.md).

**Cost.** Log nodes coordinate the searches while none of a client's index nodes is ready.

**Test.** `log_nodes_get_the_searches_while_no_index_node_is_ready` (`client`) failed without the fix. The script passes.
