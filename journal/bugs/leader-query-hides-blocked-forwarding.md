# Bug: a write that waits for a query to the leader undoes a later write

Found by an independent tester of the delayed-write fixes (a model). For 0.7 s, a follower's connections to the leader dropped their packets or were reset, while the leader's own kept working.
A collection's creation without a `request_id` then restored the deleted collection, and an update of 1,000 rows overwrote a later update, in 8 of 8 rounds.

**Cause.** Such writes first ask the leader for the number of collections or the size of the rows. The follower [probed the forwarding connection](blocked-forwarding-restores-row.md) only for commands, so that wait was no delay.
A probe that failed at once recorded no outage either.

**Fix.** The follower also probes while a query is pending. A probe lasts until the leader responds, or no write waits.

**Cost.** Up to 20 small requests a second while a query is pending.

**Tests.** `a_write_that_waits_for_a_blocked_query_restores_no_row`, `a_write_that_waits_for_a_failing_query_restores_no_row`.
