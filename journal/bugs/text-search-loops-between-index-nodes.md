# Bug: a text search loops between index nodes

Status: fixed

An index node passes a search with `text` to a log node through the Rust client. Once that client had discovered the index nodes, it sent
every search to one of them, which passed it on again. The request never returned. No release had this bug.

The contract tests passed, and the history checker accepts a timeout. The upgrade test `text::text_features_wait_for_the_last_node` hung.

`get_first_search`, which selects the index nodes as targets, now returns nothing for a request with `text`.
