# Bug: a leader that only a minority can connect to keeps leading

Found by an independent tester of the store fixes (a model). Three of five nodes commit no write.

**Cause.** [The handover](unreachable-leader-keeps-leading.md) needs silence from all peers.

**Fix.** The leader hands over when the senders of the pings of 3 s are no quorum with it. The successor is not one of
them: a node behind the same firewall reaches a quorum too, and the two could pass leadership back and forth.

**Cost.** None is known. In the tester's script a write commits after 3.6 s.

**Test.** `followers_commit_if_only_a_minority_can_connect_to_the_leader`.
