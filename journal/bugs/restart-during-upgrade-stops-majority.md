# Bug 30: a restart during a rolling upgrade stopped the majority

Found by an independent tester of the documented limits (a model). With the last 0.1.0 node down, two upgraded nodes did
not recover from a restart.

**Cause.** Flush records were not confirmed below cluster version 2.

**Fix.** Builds with cluster version 3 confirm each other's records at any cluster version. At version 1 a node discards
its confirmations if `log/flushed-end` shows that another release has written the log, because 0.1.0 revokes none.

**Alternatives.** The first attempt still failed the script: the rejoin entry of version 1 names no record, so
requesting it revoked the confirmation. A confirmed node now requests none at version 1. Discarding confirmations at
every version failed `serves_again_after_restarts_with_a_zone_down`, where a power loss rolls `flushed-end` back.

**Cost and limits.** A majority that includes a 0.1.0 node still waits.

**Tests.** `upgraded_nodes_restart_while_the_released_one_is_down` in `crates/cli/tests/upgrade/version_skew.rs`. The
script passes. The record model has no nodes of an earlier release.
