# Bug: on slow links a strong read spends half of its timeout on a forward

Found by an independent tester of the store fixes (a model). At round trips of 200 ms, reads with `timeout_ms` 10000 took
over 5 s. Release 0.2.0 does the same.

**Cause.** The gate abandoned the confirmation after 100 ms and forwarded the read, to peers that gave up as early.

**Fix.** The read keeps its first request for a confirmation. If that succeeds during the forward and the local indexes
cover it, the node answers. This needs no estimate of the round trip.

**Cost.** None is known. The forward is still sent. A confirmation takes several round trips, so near 500 ms the default
timeout of 1 s is too short. A node whose indexes lag needed [another fix](slow-link-lagging-node-refuses-strong-read.md).

**Test.** `a_slow_confirmation_ends_a_forward_only_if_the_node_covers_it`.
