# Bug: a large write through an index node restores a deleted row after a short outage

Status: open

Found by an independent tester of the delayed-write fixes (a model). An index node got an upsert of 2.4 or 5.5 MB without a `request_id`, while its packets were dropped or both followers were paused.
One of the rows was deleted 0.6 s later, and the upsert then committed, in every round. With reset connections, 0.6 MB were enough.

**Cause.** An index node moves the write's position forward by 250 ns for each byte, for the transit to a log node. By reading, its retries keep that position, and a follower that gets one adds
[its own allowance](bulk-write-passes-short-partition.md) to a position that is already late.

No fix was attempted. A failed attempt should mark the write as delayed from its arrival, and the first attempt needs the same fix as the follower's allowance.

A staged write that is refused as delayed also reports a timeout of its preparation, so an index node retries it until `timeout_ms`.

**Workaround.** Set a `request_id`.

**Expected failure.** `tests/known_bugs/timing_dependent/index_node_write_passes_short_outage.py`.
