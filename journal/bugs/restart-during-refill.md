# Bug 2: old disks revived an old membership, and the intact majority adopted it

Found by an independent tester of the log (a model) and a design review. After a full restart, all nodes served 2,400 of
20,000 rows.

**Cause.** A seed that did not answer counted as proof that the cluster had not grown. The old membership then reached a
higher term, so the others took its log as the newest.

**Fix.** No round of reports completes until every seed has answered, except under `proceed-without` or at the founding
entry. A fence from reports is never below an entry that any node reports as committed. A node ignores a peer that has
continued its log from before the node's committed membership, and tells it so. That peer stops as diverged if its
voters are a minority, as does any node whose committed entries a current leader contradicts.

**Alternatives.** The review tried making every sole voter wait for its seeds. That misses several old founders, and
blocks each restart after a shrink to one replica.

**Cost and limits.** After a reboot without a leader, a retired seed kept a node waiting until it was replaced in
`--seeds`, which [a later fix](reboot-after-remove-waits-for-seed.md) ended. Old disks whose seeds were reduced to each other after the growth still serve while they
run alone. A sole voter with a current flush record only tries its seeds, so it does not notice that a copy of it ran
and grew on another machine while those seeds are down.

**Tests.** `founders_with_disks_from_before_the_growth_wait_for_their_seeds` and
`an_intact_majority_stops_the_revived_founders` in `crates/log/tests/cluster/growth.rs` failed before the fix.
`old_founders_replace_majority` passes. The scripts grow a first node that has no seeds, which [bug 5's
fix](emptied-founder-starts-second-database.md) refuses, so they ran through a wrapper that restarts that node with
seeds first. `restart_during_refill`, `old_founder_disk_splits_cluster` and `old_disk_from_before_growth` then passed.
The growth in `seeds_name_only_founders` is refused. With complete seeds during the growth and the script's seeds
afterwards, the four intact nodes counted all 1,100 rows and the founders answered `NOT_READY`.
