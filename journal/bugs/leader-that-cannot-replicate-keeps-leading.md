# Bug: a leader whose entries did not arrive kept leading

Found by an independent tester of the log (a model). With a wrong MTU on the leader's machine, no write committed until it was killed. After a firewall dropped the only replication connection, writes stopped for 60 s.

**Cause.** Heartbeats have their own connection, and they alone decided whether a leader was healthy. A connection that delivered nothing was closed only after 60 s.

**Fix.** The kernel closes a peer connection whose data stays unacknowledged for 8 s (`TCP_USER_TIMEOUT`). A leader hands over if it has committed nothing for 3 s, and its replication to a member of every quorum has failed meanwhile.
It then does not campaign for four leases, because its longer log won every election.
A timeout on commits alone would have deposed every leader that sends a large entry over a slow link.

The kernel's timeout covers a follower's forwarding connection too. With its packets dropped, that follower's writes failed for 8.4 s, and for 30 s under release 0.3.0 (one run each).

**Cost and limits.** A peer that reads nothing for 8 s loses its connection. If a follower is down too, the others cannot elect a log that is shorter than the faulty leader's.

**Test.** `a_leader_whose_entries_reach_no_follower_hands_over` in `crates/log/tests/cluster/failed_steps.rs`.
