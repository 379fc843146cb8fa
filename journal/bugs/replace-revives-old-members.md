# Bug: after `member replace`, one old disk revived the old membership for good

Found by an independent tester of the rejoin fixes (a model). A restored member, a lagging one and the emptied retired node elected a leader.
The new member, which had the last copy, did not stop them.

**Cause.** The restored node awaited only its own seeds, although the lagging member's named the new one. A fork was reported
only during admission, and stopped only a membership of less than half the size.

**Fix.** A node awaits the seeds of every voter. `proceed-without`, which used to override them, is refused while one is silent.
A node without a leader keeps reporting forks. The receiver also stops if it has committed entries that contradict the
sender's membership, and the sender's history has all of its members. A revived founder lacks that history, so it cannot stop the majority.

**Later case.** If no seed names the new member, the three nodes see exactly what a cluster with one emptied disk sees.
[The member commands now prevent that state](unnamed-replacement-loses-writes.md).

**Tests.** `an_old_disk_waits_for_the_seeds_of_its_peers`, `a_new_member_stops_the_revived_membership_that_it_replaced` and
`a_forced_recovery_is_refused_while_an_unknown_seed_is_silent`.
