# Bug 132: one large write left an index node's forwarding at idle priority

An independent tester of the limits (a model) found it. Beside a busy process, later single-row writes took 74 ms instead of 5.

**Cause.** The first poll of a large request runs on a thread of low priority. It created the connections, whose tasks stayed there.

**Fix.** On such a thread the forwarder first yields, which moves the request to the normal priority. A link between shards
that such a thread creates runs on the node's main runtime.

**Test.** `a_large_request_leaves_no_connection_on_a_thread_of_low_priority` (`contract`) failed without the fix. The script passes.
