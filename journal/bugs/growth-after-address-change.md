# Bug 127: a single node whose address had changed could not grow

Found by an independent tester of the operator's tools (a model). `member add` failed after 15 s, and the first node was
listed at its old URL.

**Cause.** The stored membership kept the old URL, which the new node called.

**Fix.** A sole voter stores its present URL in the entry that adds the new node.

**Tests.** `a_single_node_grows_after_its_url_has_changed` in `crates/log/tests/cluster/growth.rs` failed before the
fix. The script's first node has no seeds, so its `member add` is now
[refused](emptied-founder-starts-second-database.md).
