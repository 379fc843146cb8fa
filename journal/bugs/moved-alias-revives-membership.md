# Bug: a seed that is an alias is not awaited after it has moved to a new member

Found by an independent tester of the membership fixes (a model). The seeds are three stable names that follow the replacements. An old disk
of the last founder and the two emptied, retired nodes serve alone while the new members are down.

**Cause.** A node stored that a seed was an alias of a voter, and never awaited it again.

**Fix.** Aliases are no longer stored, so every recovery awaits them. An upgrade does not count one as removed if a member answers there.

**Test.** `a_rebooted_node_waits_for_a_seed_that_was_an_alias_of_a_voter`.

**Cost.** A silent alias, such as that of a removed or lost node, blocks a recovery after a reboot, and `proceed-without`, until it is dropped from the seeds.
The status and the error name it.
