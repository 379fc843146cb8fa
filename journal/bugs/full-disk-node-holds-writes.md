# Bug: a follower with a full disk held each write until its timeout

Found by an independent tester (a model). Each write to that node got `UNAVAILABLE` after 5 s, beside a healthy leader.

**Cause.** A node counted as having a way to a leader if a peer had one. With its log stopped, it can follow none.

**Fix.** A node with a storage failure or a forked log is cut off after 1 s, like one with a stalled disk, and then refuses writes at once.

**Cost.** It also refuses at once the reads that it cannot serve.

**Test.** `a_node_with_a_storage_failure_refuses_writes_at_once` in `crates/log/tests/cluster/failed_steps.rs`.
