# Bug: a revived membership that makes its own change is not stopped

Found by an independent tester of the membership fixes (a model). After [that
revival](unnamed-replacement-loses-writes.md), the operator removes r1 again. r3, with the only copy of 100 rows,
then reports that it is not a member.

**Cause.** `has_forked` sees only a membership with a lower index. r3 adopts the higher one, although its sender's
member history has never named r3.

**Fix.** The member history lists every membership, and the index of its predecessor once it is applied. Two nodes of one epoch conflict
if neither history has the other's committed membership, and one has no gap at that index. Absence alone would stop healthy nodes,
because a checkpoint or an upgrade leaves gaps. A node takes no membership or report from a conflicting one, and `member add` refuses it.

The side whose members the other knows, but not the reverse, stops. If each has members that the other never had, nothing tells which is the
original, so the members of both stop and keep their files.

**Tests.** `a_new_member_stops_a_revived_membership_that_has_changed` and `a_revived_node_cannot_add_the_successor_that_it_has_forgotten`.

**Cost.** The history grows by three lists of URLs with each change.
