# Bug: after `member remove`, rebooted members waited for the removed seed

Found by an independent tester of the rejoin fixes (a model). Three intact members of formerly four stayed down after a reboot,
until their seeds were edited. The fix of bug 2 had introduced this, and had hidden it by making the fault runner rewrite the seeds.

**Cause.** A node could not tell a removed member from one that was added after its disk was copied.

**Fix.** `log/member-history` has, for each URL, the newest membership that named it. Nodes merge their peers' histories at a start,
so new and emptied nodes know it too. A seed is not awaited if the newest reported membership is at least that new and lacks it.
The fault runner leaves the seeds of log nodes stale again. The cost is one small file, written at each membership change.

**Later cases.** See [regrowth at removed URLs](regrown-copy-acknowledges-lost-write.md) and
[removals under earlier releases](upgrade-waits-for-removed-seed.md).

**Tests.** `rebooted_members_do_not_wait_for_a_removed_seed`, `a_node_without_a_member_history_finds_removed_seeds_in_its_log`
and `a_later_member_learns_which_seeds_were_removed`.
