# Bug 130: without a leader, index nodes held requests for their whole timeout

Independent testers of recorded histories and of sharding (models) found it.

**Cause.** An index node had no notion of being cut off, and retried the log node's immediate refusal until the deadline.

**Fix.** A heartbeat's answer says whether the log node is cut off. The index node is cut off once it has had no
confirmation for 2 s, and every log node is cut off or silent. It then refuses writes and lagging searches at once. A row
read gets one attempt on a log node that answers, which may serve it within `max_staleness_ms`.

The age of the confirmation alone was not used, because a slow election would then refuse requests that a log node waits for.

**Cost.** After the fault ends, refusals continue until a heartbeat is answered. Log nodes of older releases never report the state.

**Test.** `index_node_without_a_leader_refuses_requests_before_their_timeout` (`failure_cases`) failed without the fix. Both scripts pass.

**Review.** At first one late heartbeat sufficed: with a single log node that paused for 1 s under load, a tester's script had
8 of 16 writes refused. Silence must now last 2 s beyond the first failure. Only that script shows it.
