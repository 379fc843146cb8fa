# Bug: a returning replacement does not stop a revived membership whose log is shorter

Found by an independent tester of the membership fixes (a model). After [that
revival](unnamed-replacement-loses-writes.md), r3 starts, and all four nodes give the wrong strong count.

**Cause.** `has_forked` needs the fork's term or index to pass the real log's. Until then the fork looks like a lagging
member, although it has a leader.

**Fix.** A node reports a peer that lacks its committed membership to that peer's leader. A leader that a quorum confirms after the
report must have every entry committed before it. If it lacks the membership, it has forked, whatever the length of its log. It then stops
itself and its followers. The revival itself now takes old disks on a majority.

**Test.** `a_new_member_stops_a_revived_membership_with_a_shorter_log`.

**Cost.** One more request for each description of a member that has yet to receive a change.
