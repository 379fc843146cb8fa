# Bug: an index node needed a second for each log node to detect its cutoff

**Found by:** An independent tester of release 0.3.0 (a model).

**How it showed:** With 12 silent log nodes, an index node held writes until their timeouts for 42 to 58 s, instead of about 2 s.

**Cause:** A cutoff needs a failed heartbeat to every log node. They were sent one at a time, and strong reads made them skip some.

**Fix:** After two heartbeats without a healthy answer, the node sends one to every log node at once, until one is healthy.

**Costs:** During an outage, each index node sends a heartbeat to every log node in each round.

**Test:** `the_time_to_detect_a_cutoff_does_not_grow_with_the_number_of_log_nodes`.
