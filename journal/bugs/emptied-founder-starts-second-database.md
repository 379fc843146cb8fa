# Bug 5: an emptied first replica without seeds founded a second database

Found by an independent tester of the documented limits (a model). It passed `/readyz` and acknowledged 20 writes that
its cluster never had.

**Cause.** An empty directory without seeds founds a cluster, which the quick start needs, and nothing made the first
node get seeds when the cluster grew.

**Fix.** `member add` asks every running voter for its seeds, and is refused unless each names at least one other node,
and at least as many as a minority of the new voters has. A node whose checkpoint names several voters refuses to start
without seeds, which covers clusters that grew under an earlier release.

**Alternatives.** Checking replacements too would refuse the second `member replace` of a `cluster up` cluster, although
a replacement makes no earlier majority a minority. A flag for founding would change the quick start.

**Cost and limits.** Growing a single node takes one restart. The seeds of a stopped voter, or of an earlier release,
are not checked. Removing the seeds and emptying the disk in one step is the quick start, and founds a database.

**Tests.** `a_node_without_seeds_cannot_grow`, `a_cluster_cannot_grow_until_its_seeds_are_a_minority` and
`a_member_with_peers_does_not_start_without_seeds` in `crates/log/tests/cluster/growth.rs` failed before the fix. The
script passes.
