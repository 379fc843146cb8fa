# Bug: `cluster up` on an emptied directory founded a second database

Found by an independent tester of the operator's tools (a model). The directory of a grown cluster's founder was lost. The usual command, with the other members as `--seeds`, founded a one-voter cluster at that URL and acknowledged writes.

**Cause.** A directory without `layout.json` counted as a new cluster, and the founding asked no seed.

**Fix.** Without that file, the command waits for its `--seeds`. If one belongs to a cluster, the nodes rejoin it. It founds a cluster only once all have answered without one.
A founding request, also that of `cluster init`, is refused if a seed's cluster lists one of the founders.

**Cost.** The first `cluster up` no longer starts while a future member among its seeds is down, because that cannot be told from a lost directory. Start that member first, or leave it out.
`cluster init` [later got the same rule](init-founds-beside-silent-seeds.md).

**Tests.** `an_emptied_directory_waits_for_its_seeds_and_rejoins_their_cluster` in `crates/cli/tests/commands/stopped_nodes.rs`, and `an_emptied_member_founds_no_cluster_while_a_seed_lists_it` in `crates/log/tests/cluster/lost_logs.rs`.
`cluster_restarts_without_a_member_that_does_not_vote` and `cluster_up_grows_with_the_future_members_as_seeds` now run their seed during the founding.
