# Bug: during an upgrade, a cut-off node held writes until their timeout

Found by an independent tester of the log fixes (a model). Below cluster version 3, a cut-off node refused updates, deletes by filter and
writes of several rows only after 5 s. Release 0.2.0 refuses them at once.

**Cause.** These writes wait for a leader to learn the cluster version, and that wait did not check whether the node is cut off.

**Fix.** It checks every 10 ms, as the proposer does, and returns the same error.

**Test.** `a_cut_off_node_of_a_mixed_cluster_refuses_writes_before_their_timeout`.
