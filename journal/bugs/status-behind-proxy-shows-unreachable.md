# Bug: behind a TLS proxy, `status` showed running members as unreachable

It was a known cost of [an earlier fix](http-seed-exposes-admin-key.md), and needed an API key and members that advertise `http`.

**Cause.** The command must not send those members the key, and printed that as a failure to reach them. It also asked the answering node a second time, which a balancer can pass to another node.

**Fix.** Such nodes are shown as the answering log node has heard of them, and labelled so. The command first waits 5 s, so that no report is
[that of a previous process](status-shows-restarted-index-node-ready.md). The answering node's row comes from the same response.

**Costs.** That wait. A report does not say why a node is not ready, and an index node has none of the members, which it shows as `unknown`.

**Test.** `status_behind_a_tls_proxy_shows_the_reports_of_plaintext_members` failed before the fix.
