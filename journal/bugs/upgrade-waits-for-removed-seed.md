# Bug: after an upgrade, one stale seed keeps all rebooted members down

Found by an independent tester of the membership fixes (a model). A member was removed under 0.2.0, and one node's seeds
still name it. Release 0.2.0 recovers.

**Cause.** The member history is rebuilt from the retained log only, and a node awaits the seeds of every voter.

**Fix.** A node that rebuilds its history from a purged log records its seeds as known, once it is admitted and has a leader. Those that are
no members then count as removed, for the [witness invariant](../decisions/log/membership-witnesses.md) too. The file `unknown-removals` marks the step as pending.

**What cannot be fixed.** Before that admission, the directory may be an old copy, and the silent seed a later member. The seeds of a sole voter may be its
future peers. Both still wait after a reboot, and the status names the seed.

**Test.** `an_admitted_node_learns_of_removals_that_its_purged_log_lacks`.

**Cost.** A future member that the seeds name during the upgrade counts as a removed URL, unless it is running.
