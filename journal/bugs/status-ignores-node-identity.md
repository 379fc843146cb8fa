# Bug 126: `status` showed another cluster's node as a ready member

An independent tester of the operator's tools (a model) found it.

**Cause.** The command printed the state of whichever node answered at a member's URL.

**Fix.** It compares the node id and the cluster id. If either differs, it shows the member as unreachable and names the
node that answers. It costs nothing.

**Test.** `another_clusters_node_is_not_shown_as_a_member` (`commands`) failed without the fix. The script passes.
