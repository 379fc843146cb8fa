# Bug: round trips of 1 s stop writes

Status: fixed

Found by the developer (a model) who fixed [bug 64](slow-links-stop-writes.md). With every peer message delayed by
500 ms, a write with `timeout_ms` 10000 failed through each of three replicas. The manual asks for round trips of at
most 500 ms.

**Cause.** The leader's lease lasts 1 s from the sending of a heartbeat, so it has expired when the reply arrives.

**Fix.** openraft ties the lease to the election timeout, and cannot change either while it runs. A longer lease for all would delay the fallback
election of every cluster. So a node [restarts Raft with a lease that fits the measured round trips](../decisions/log/peer-health.md).

**Test.** `writes_and_strong_reads_succeed_at_round_trips_of_one_second`, and with the script's timeout `writes_commit_within_10_s_at_round_trips_of_1_s`.
