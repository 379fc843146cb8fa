# Bug 33: behind a firewall that drops idle flows, each failover stopped writes for 60 s

**Found by** an independent tester of the log (a model), with proxies that discard a connection's bytes once it has been idle.

**Cause.** Followers open the replication, forwarding and fragment lanes to each other in advance, and never sent on them. A new leader
then used a dead lane until its timeout.

**Fix.** Each ping on the control lane is followed by one on the other three. Release 0.2.0 answers pings on any lane. TCP keepalive
was rejected, because a proxy does not pass it on.

**Cost.** Three more small messages for each ping: every 500 ms from a follower, and every 100 ms from the leader.

**Test.** `crates/log/tests/cluster/idle_connections.rs`; before the fix, 8 of 24 lanes carried traffic. The script passes.
