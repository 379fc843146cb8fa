# Bug 136: a new cluster admitted the old one's index nodes

An independent tester of sharding (a model) found it. After the log nodes were founded again at the same URLs, the new map
assigned copies to the running index nodes, which never built them.

**Cause.** The index node compared cluster ids only in the answer, after the log node had recorded its heartbeat.

**Fix.** Its [connections](forwarder-uses-removed-member-url.md) send nothing to another cluster. The new map stays
without these nodes, and they refuse requests until they are restarted.

**Test.** `another_cluster_at_a_log_nodes_address_gets_no_request` (`contract`) counts the heartbeats, and failed without
the fix. The script passes, as does its control, in which the restarted nodes join.
