# Bug: a leader whose entries did not arrive kept leading

Found by an independent tester of the log (a model). With a wrong MTU on the leader's machine, no write committed until it was killed. After a firewall dropped the only replication connection, writes stopped for 60 s.

**Cause.** Heartbeats have their own connection, and they alone decided whether a leader was healthy. A connection that delivered nothing was closed only after 60 s.

**Fix.** The kernel closes a peer connection whose data stays unacknowledged for 8 s (`TCP_USER_TIMEOUT`). A leader hands over if it has committed nothing for 3 s, and its replication to a member of every quorum has failed meanwhile.
It then does not campaign for four leases, because its longer log won every election.
A timeout on commits alone would have deposed every leader that sends a large entry over a slow link.

The kernel's timeout covers a follower's forwarding connection too. With its packets dropped, that follower's writes failed for 8.4 s, and for 30 s under release 0.3.0 (one run each).

**Second fix.** With packets dropped on the sender, the kernel took 15 s. Now an unanswered ping closes a replication connection after 3 s. Pings wait behind a large append, so the follower
reports progress twice a second while bytes arrive or it fetches entries from a relay. A timeout in proportion to the bytes was rejected on paper, because it assumes a least bandwidth.

| Outage of writes, three runs each on shared cores | Before | After |
|---|---|---|
| Wrong MTU | 19.2, 16.5, 16.6 s | 4.3, 6.7, 4.3 s |
| One connection lost, and the other follower down | 15.1, 15.0, 15.1 s | 3.2, 3.1, 3.1 s |

Twelve more runs with the wrong MTU took 4.1 to 4.5 s, and twice 7.0 s. In those two both followers started an election within 1 ms, and split the vote. The likely cause is that Raft grants pre-votes
itself after a refused transfer, and that a candidate still grants one to a better candidate. Refusing those after `elect` was written, and left out unmeasured.
By the source, striped entries add up to 4 s, for which a follower waits for fragments. That was not run.

**Cost and limits.** A peer that reads nothing for 3 s loses its replication connection, and after 8 s the others. If a follower is down too, the others cannot elect a log that is shorter than the faulty leader's.

**Tests.** `a_leader_whose_entries_reach_no_follower_hands_over`, `a_leader_whose_replication_connections_are_silent_hands_over` and `an_entry_whose_transfer_outlasts_a_ping_commits` in `crates/log/tests/cluster/failed_steps.rs`.
