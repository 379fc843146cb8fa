# Bug: through an index node, a long write gets `REQUEST_EXPIRED` after an outage

An independent tester (a model) found it. A write without a `request_id` and with a timeout of 300 s arrived just after the
only log node was killed. When that returned 132 s later, the write got `REQUEST_EXPIRED`. No data is lost.

**Cause.** The index node creates the id once, with the cluster's time, and checks whether it is cut off only when a request arrives.

**Fix.** The forwarder's client now generates the id, and renews it [like any client](long-write-expires-in-outage.md),
but by the cluster's time. That is the newest confirmed timestamp plus its age, so the node's wall clock does not matter
during the outage either. After a copy with an unknown outcome the id must stay, so such a write can still expire.

**Test.** `a_proxy_renews_only_its_own_request_id_by_the_clock_of_the_cluster` (`client`) failed without the renewal. The
script passes.
