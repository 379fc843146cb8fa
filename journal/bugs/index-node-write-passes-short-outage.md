# Bug: a large write through an index node restores a deleted row after a short outage

Status: fixed

Found by an independent tester of the delayed-write fixes (a model). An index node got an upsert of 2.4 or 5.5 MB without a `request_id`, while its packets were dropped or both followers were paused.
One of the rows was deleted 0.6 s later, and the upsert then committed, in every round. With reset connections, 0.6 MB were enough.

**Cause.** An index node moved the write's position forward by 250 ns for each byte, for the transit to a log node. Its retries kept that position, and a follower moved a position
that was already late forward by its own waits.

**Fix.** The index node adds [only a round trip](distant-index-node-refuses-staged-writes.md), and marks every copy after the first as delayed. The log node [measures the transfer](bulk-write-passes-short-partition.md) of the gRPC stream,
and marks a write as delayed if it was sent over 200 ms before that began.

A staged write that was refused as delayed reported a timeout of its preparation, so an index node retried it until `timeout_ms`. It now keeps its error.

**Cost.** Three callers sent the same 5.5 MB of rows through an index node for 25 s, on a link of 40 Mbit/s with a queue of 50 ms. 12 writes committed and 11 were refused. Before, 7 committed and 2 failed at their timeout or in their preparation.

**Tests.** `tests/known_bugs/fixed/index_node_write_passes_short_outage.py`, `a_transit_is_no_delay_only_within_a_transfer`, and `a_delayed_write_applies_unless_it_conflicts` for the error.
