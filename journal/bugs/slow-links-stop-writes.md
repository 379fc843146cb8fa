# Bug 64: at round trips of 400 ms no write succeeds

Found by an independent tester of the log (a model). Leadership also changes every 2 s.

**Cause.** The leader's lease lasts 400 ms from the sending of a heartbeat.

**Fix.** The lease lasts 1 s. Three more timeouts ignored that a heartbeat waits for the previous one's reply, so that an
acknowledgement gets two round trips old. Forgetting a leader and resigning as one now allow two measured round trips
more, which changes nothing on fast links. A strong read's confirmation waits for two leases.

**Cost.** openraft ties the lease to the election timeout, and cannot change either while it runs. The fallback election
therefore starts after 1.2 to 2 s instead of 0.6 to 0.8 s, and a split vote is repeated after up to 1 s instead of 0.4 s.
The [usual failover](../decisions/log/fast-failover.md) does not wait for either, and
[neither does a repeated one](second-stall-delays-failover.md). Round trips of 1 s or more still stop writes.

**Test.** `writes_strong_reads_and_elections_succeed_at_round_trips_of_half_a_second`. In the tester's script, 35 of 35
writes succeed, with no handover.
