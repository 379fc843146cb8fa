# Bug 36: index nodes stayed with a log node that was out of space

An independent tester of sharding (a model) found it. Those index nodes missed new layouts, and after two minutes refused
every write with `REQUEST_EXPIRED`.

**Cause.** Such a log node applies nothing but still gets confirmations, whose age was the only test of its health.
The index node also took the time of a generated `request_id` from that node's applied timestamp.

**Fix.** A log node is healthy only if it has applied what was confirmed about 1.5 s earlier. The test compares log
positions, not clocks. A `request_id` is never older than a confirmation of the last 30 s.

**Cost.** While all log nodes lag that much, heartbeats rotate among them.

**Test.** `index_node_leaves_a_log_node_that_is_out_of_space` (`failure_cases`) failed without the fix. Both scripts pass.
