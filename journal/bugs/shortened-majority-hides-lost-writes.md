# Bug: a majority that knew of its lost entries recovered without them

Found by the developer (a model) of [the rule for emptied majorities](empty-substitute-hides-lost-writes.md). Two of three nodes returned with older or cut logs, and the third had missed their last writes. The cluster continued without those writes, and their tokens stayed valid.

**Cause.** Each of the two had detected its loss, but reported it like a lag.

**Fix.** A node stores the position that its log had reached in `log/lost-entries`, and reports it to its peers. A voter whose position is beyond the newest log counts like an emptied one. If those are a majority, the cluster waits for a former directory or for `proceed-without`.
If another voter has the entries, it recovers as before.

**Cost.** A deliberate rollback of most nodes without a reboot now needs `proceed-without`. Older builds ignore the position and the file.

**Limit.** After a reboot nothing shows that a whole directory is an older copy, and a partly refilled one looks the same. Two such disks and a lagging node give the same reports as one such disk, a lagging node and a current one, from which the cluster must recover.

**Tests.** `a_majority_that_has_lost_the_newest_entries_waits_for_a_forced_recovery` and `a_majority_regains_lost_entries_that_another_voter_has` in `crates/log/tests/cluster/lost_logs.rs`.
The two tests of revived founders in `growth.rs` and the simulation's `--lose-all-disks` now erase the flush records, because they need a rollback that goes unnoticed.
