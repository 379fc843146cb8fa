# Bug: a joining node refused a restore for the cluster version

Found by a developer (a model). `restore` failed with "the cluster is at version 1" on a cluster of a later version.

**Cause.** An empty node assumes version 1 until it hears from its cluster. Writes of several rows waited for a leader, whose first message
has the version. `CommitRestore` did not, and its `FAILED_PRECONDITION` is not retried.

**Fix.** Any write that needs a higher version than the node knows waits for a leader first, and gets `UNAVAILABLE` at its timeout.

**Test.** `a_node_that_has_not_joined_does_not_refuse_a_restore_for_the_cluster_version`.
