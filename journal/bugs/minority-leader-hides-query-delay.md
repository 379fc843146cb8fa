# Bug: a write that queries a leader in a minority can undo a later write

Status: open

Found by an independent tester of [an earlier fix](leader-query-hides-blocked-forwarding.md) (a model); 472b1dc7 has it too. Of five nodes, the leader and one follower were cut off for about 1 s.
A collection's creation, or an update of 1,000 rows, waited on that follower without a `request_id`. In 15 of 16 rounds it then restored a deleted collection or overwrote a newer value.

**Cause, by reading.** The query waits for the old leader's quorum. That leader still sends heartbeats and answers probes, so the follower records no outage, and `query_leader` repeats the query on the new leader.

**Tried.** Nothing yet. A failed attempt of `query_leader` should mark the write as delayed from that attempt's start.

**Test.** `tests/known_bugs/timing_dependent/minority_leader_hides_query_delay.py`, as an expected failure.
