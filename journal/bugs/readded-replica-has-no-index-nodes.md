# Bug: after `member remove` and `member add`, one zone could hold all copies of a shard

Found by an independent tester of the operator's tools (a model). Release 0.2.0 has it too.

**Cause.** The index nodes of the removed replica joined replicas of other zones, and stayed there.

**Fix.** A node without `--replica` stays in a replica of another zone only while its own zone has none,
or [that replica needs it](new-member-collapses-shard-copies.md).

**Costs and limits.** The replicas that it leaves rebuild the copies that they then lack. Nodes do not move between the
replicas of one zone, because that changes no failure domain.

**Test.** `index_nodes_return_to_their_zone_when_it_has_a_member_again` failed before the fix.
