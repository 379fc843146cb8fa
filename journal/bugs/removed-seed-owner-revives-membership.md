# Bug: removing the only voter with current seeds lets one old disk revive a membership

Found by an independent tester of the membership fixes (a model). Two nodes grow to five while only r0 has all of them as seeds, and r0 is
removed. After a reboot, an old disk of r1 and the emptied r0 answer a strong read without the later rows, and acknowledge a write that is lost.

**Cause.** The [witness check](../decisions/log/membership-witnesses.md) assumed that a removed voter costs a membership one witness. It also takes its seeds along.

**Fix.** A change that removes a voter of a membership is exempt from the check only if the remaining seeds name every possible witness.

**Tests.** `the_only_voter_whose_seeds_name_the_witnesses_cannot_be_removed`. The model's bounds ended one change short of the bug;
`no_earlier_membership_recovers_after_a_removal_from_five_voters` finds it without the fix.

**Cost.** Such a removal needs updated seeds on r1 first.
