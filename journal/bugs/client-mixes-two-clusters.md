# Bug 8: a running client moved to another cluster at one of its seed addresses

An independent tester of the clients (a model) found it. The client's only URL was that of a replaced member. When another
cluster reused it, the client took that cluster's members, and its acknowledged writes went there.

**Cause.** Both clients accepted any node's list of members, and never compared cluster ids.

**Fix.** A client binds to the cluster of most of its seeds, and its connections refuse other nodes as in
[the forwarder](forwarder-uses-removed-member-url.md). A client used to outlive a restore into a new cluster at the
same URLs, and still does: it moves once one other cluster answers at a seed and at every known member's URL.

The suggested rule, to move when no known member answers, was rejected. A partition would then send writes to the other cluster.

**Cost.** After a restore at other URLs the application needs a new client, as does one that uses only some members
through `discover_members`. While half of the seeds or more are silent, the first request waits 300 ms. A new client
whose only answering URL was reused cannot know that.

**Tests.** `node_of_another_cluster_gets_no_request` (Rust) and
`test_another_cluster_gets_requests_only_once_it_replaces_every_member` (Python) failed without the fix. The script passes.

**Review.** A second tester (a model) showed that two URLs of different clusters were a tie, which the first answer won.
A tie now selects no cluster. `tied_seeds_select_no_cluster` and its Python counterpart failed before; the tester's script passes.
