# Bug: a write that queries a leader in a minority can undo a later write

Status: fixed

Found by an independent tester of [an earlier fix](leader-query-hides-blocked-forwarding.md) (a model); 472b1dc7 has it too. Of five nodes, the leader and one follower were cut off for about 1 s.
A collection's creation, or an update of 1,000 rows, waited on that follower without a `request_id`. In 15 of 16 rounds it then restored a deleted collection or overwrote a newer value.

**Cause.** The query waited for the old leader's quorum. That leader still sent heartbeats and answered probes, so the follower recorded no outage, and `query_leader` repeated the query on the new leader.

**Fix.** A leader's answer to a probe says whether it is in an outage, and the follower records that as its own. Marking only the write whose query fails would miss the writes that wait behind it,
and an outage that ends without an election.

**Cost.** No further message. A leader without the fix reports no outage.

**Tests.** `tests/known_bugs/fixed/minority_leader_hides_query_delay.py`, `an_outage_of_the_leader_counts_as_a_delay_from_its_last_contact_with_a_quorum`.
