# Bug: index nodes took the member list of a starting or forked log node

**Found by:** An independent tester of release 0.3.0 (a model).

**How it showed:** Restarted index nodes listed one log node, which had just started or had returned to a disk from before the
cluster grew. When that node stopped, every search got `NOT_READY`, although the other two committed writes.

**Cause:** Until Raft had started, a node listed itself as the only member. It answered heartbeats in any state. An index node
replaced its seeds with the first list, and preferred the list with the newest timestamp, which a fork also has.

**Fix:**

- A node that knows its cluster lists no members until it has read its log, and none once it has forked. That includes `/v1/status`.
- A log node refuses heartbeats while it is forked or divergent, and until it has applied a timestamp that a quorum confirmed
  since its start. An index node applies the last rule itself to the answers of release 0.3.
- From cluster version 4, an index node refuses a log node that [lacks a membership](copies-follow-fork.md) that it knows.
  It drops a map that a log node has passed without having it.
- An index node keeps its seeds, and asks them while no log node is healthy.

**Costs and limits:** After a rollback of all log nodes to before a membership change, the index nodes need a restart, which their
log says. An index node without state cannot distinguish an undetected fork from its cluster, and follows it until it stops.

**Tests:** `a_log_node_answers_no_heartbeat_until_it_has_caught_up` and the two tests of forks in
`crates/cli/tests/failure_cases/forks.rs`.
