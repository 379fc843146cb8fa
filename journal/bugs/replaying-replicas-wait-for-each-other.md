# Bug: replicas that replayed their logs did not repair each other's records

Found by an independent tester of the [repair during a replay](replay-waits-for-members.md) (a model). Every running replica started with another damaged record that its log needed.
None served, and each logged `no peer can serve it: the node is recovering`, although its peer had the row intact.

**Cause.** A node answered no request before the end of its replay, and the replay waited for a peer's answer.

**Fix.** A node answers the request for a row version from its loaded store, also during the replay. As before, it refuses if that store is older than the version, and the receiver verifies the content.

**Cost.** None.

**Test.** `replicas_that_replay_their_logs_repair_the_records_of_each_other`.
