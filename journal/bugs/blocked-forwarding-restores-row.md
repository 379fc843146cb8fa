# Bug: a write that waits for a blocked forwarding connection restores a deleted row

Found by an independent tester of client histories (a model). For 0.9 s, a follower's connections to the leader dropped their packets, while the leader's own kept working.
Other writes took the follower's 16 permits for batches. An upsert without a `request_id` waited behind them, and committed after a delete through the leader, in 4 of 4 rounds.

**Cause.** The follower [took that wait for backpressure](../decisions/log/delayed-writes.md), because it saw an outage only in missing heartbeats, which arrive on another connection. A staged write that waits for one of its steps needs no other writes for that.

**Fix.** While commands are queued, or in flight on a node that has had a write without a `request_id`, a follower asks for the leader's position on the forwarding connection, every 50 ms. The leader answers that at once, whatever its backlog.
A request that takes 200 ms more than twice the expected transit time counts as an outage. Counting every wait in the queue as a delay would refuse concurrent bulk writes on a healthy cluster.

**Cost.** Up to 20 small requests a second from a busy follower.

**Limit.** The expected transit time included 4 µs for each byte of the bulk writes in flight, so a shorter outage behind such a write was not seen. [That is fixed](bulk-write-passes-short-partition.md).

**Tests.** `a_write_that_waits_for_a_blocked_forwarding_connection_restores_no_row`, `a_write_that_waits_for_a_blocked_step_restores_no_row`, `only_an_overdue_probe_of_the_forwarding_connection_counts_as_a_delay`.

**A cost that was seen later.** On a saturated link that dropped packets, a tester of the fixes (a model) had 26 of 38 large updates without a `request_id` refused, against 6 of 32 on 472b1dc7. It was not traced to one of the fixes of delayed writes.
