# Bug: through an index node, a long write gets `REQUEST_EXPIRED` after an outage

Status: open

An independent tester (a model) found it. A write without a `request_id` and with a timeout of 300 s arrived just after the
only log node was killed. When that returned 132 s later, the write got `REQUEST_EXPIRED`. No data is lost.

**Cause.** The index node creates the id once, with the cluster's time, and checks whether it is cut off only when a request arrives.

No fix was tried, for lack of time. One would end pending requests at the cutoff, or renew the id as
[the clients do](bug-long-write-expires-in-outage.md).

**Expected failure.** `tests/known_bugs/timing_dependent/index_node_write_expires_in_outage.py`.
