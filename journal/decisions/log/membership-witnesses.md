# One invariant for all membership changes

**Problem.** Testers kept finding sequences of changes after which one old disk revived an earlier membership. The nodes of such a revival
have the same disks, settings and answers as the cluster had then, and that cluster had to recover. So no rule of recovery can tell them
apart. Only the command that changes the membership can prevent the state, and it checked only growth.

**Decision.** A *witness* of an earlier membership is a current voter that its recovery awaits, and that has stored a later membership.
Each earlier membership that has a current voter must have more witnesses than a minority of the current voters. One of them then has an intact
disk, and either answers with the newer log or blocks the recovery by its silence. `find_revivable_membership` checks this before a change, and
again between its joint and final entries, because a witness can stop after the first check. A removal [has no joint entry](../../bugs/addition-without-joint-entry-loses-write.md).

A change that cannot take the count below the required one is not checked against memberships that already had a current voter. Without that, two
dead voters of five, whose seeds are unknown, could each block the removal of the other. That exemption [must count the seeds that leave with a voter](../../bugs/removed-seed-owner-revives-membership.md).

| Option | Outcome |
|---|---|
| Check only the membership that ends | The model finds a loss. |
| Check only before the change | The model finds a loss. |
| Assume that the operator has updated the settings, so that a second replacement needs no restart | Built first. `member add` followed by `member remove` bypassed it, and the leader cannot see that step. |
| Let recoveries await learners | Not built: an abandoned `member add` would block every reboot. |
| Let a sole voter await removed seeds | Not built: every shrunken cluster would stay down after a reboot. |

**Evidence.** The membership model is safe for its three sets of bounds, and finds a loss under each of six weaker rules.

**Costs.** A second replacement needs a restart with updated seeds since the first. [Removed URLs](../../bugs/readded-member-blocks-replacement.md) can be reused for at most half of the voters.

**Outside the invariant.** No command can control these:

- Retired nodes that revive a membership with no current voter. Only clients that still use their URLs see it.
- Seeds that are rolled back after the check, such as with an image of the whole machine.
- Memberships that were purged from the log before the history began, and the seeds of a node that still runs an earlier release.
