# Bug: after `member remove`, rebooted members waited for the removed seed

Found by an independent tester of the rejoin fixes (a model). Three intact members of formerly four stayed down after a reboot,
until their seeds were edited. The fix of bug 2 had introduced this, and had hidden it by making the fault runner rewrite the seeds.

**Cause.** A node could not tell a removed member from one that was added after its disk was copied.

**Fix.** `log/member-history` has, for each URL, the newest membership that named it. Nodes merge their peers' histories at a start,
so new and emptied nodes know it too. A seed is not awaited if the newest reported membership is at least that new and lacks it.
The fault runner leaves the seeds of log nodes stale again. The cost is one small file, written at each membership change.

**What cannot be fixed.** Shrink a cluster to one node, keep its seeds, copy its disk, and grow again at the removed URLs. Restored
after a reboot while the others are silent, that copy has the same files, settings and answers as the shrunken cluster, which must
start. It serves until a later member reports the fork. A sole voter that was restarted without those seeds forgets them, and waits again.
Removals under earlier releases are known only while the log retains them: the first start of 0.3 reads it once. So the
upgrade steps still ask for current seeds.

**Tests.** `rebooted_members_do_not_wait_for_a_removed_seed`, `a_node_without_a_member_history_finds_removed_seeds_in_its_log`
and `a_later_member_learns_which_seeds_were_removed`.
