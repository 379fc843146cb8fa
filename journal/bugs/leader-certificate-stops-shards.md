# Bug: an expired certificate on the leader alone failed `/readyz` on every node

An independent tester (a model) found it in a sharded cluster with TLS. It lasted as long as that node led.

**Cause.** The log's peer protocol ignores certificates, so the node was elected. Followers send it the index nodes' reports
over its client port, which they could not verify. It heard no report, and marked every index node as down.

**Fix.** When reports are 2 s overdue, the leader calls the followers with the same exchange, which carries reports both
ways. Followers of older releases answer it too, and ignore its two new fields with the planner's progress.

Handing over leadership was not built: the node could be elected again, and writes do not need its certificate.

**Cost.** While an index node is down, the leader makes up to two more exchanges a second with each follower.

**Test.** `reports_reach_a_leader_that_no_node_can_call` (`contract`) failed without the fix. The tester's script passes.
