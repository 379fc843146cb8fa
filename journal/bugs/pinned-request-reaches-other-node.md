# Bug: behind a balancer, a pinned request reached another node

Found by an independent tester of the clients (a model).

**Cause.** All three clients chose a URL by the node that had last answered there.

**Fix.** The Python and Rust clients check the node's id when a stream opens, before they send the request. An HTTP client cannot see its connections,
so the TypeScript client sends the new header `tidegate-node-id`, which any other node refuses. A client that discovers members then uses the advertised URL.

**Test.** `test_pinned_read_reaches_its_node_after_a_balancer_has_switched`, `pinned_read_skips_a_url_that_leads_to_another_node_after_a_reconnect`
and the first test of `routing.test.ts` failed before the fix. `request_for_another_node_is_refused` covers the header.
