# Bug: a drained index node that restarts within 5 s stays leaving

Found by an independent tester of the operator's tools (a model). After `shards remove-node --wait`, a node that was stopped for 2 s
took no copy again, although it should join as a new node. No data is lost. Release 0.2.0 has the bug too.

**Cause.** The map forgets a leaving node only once it is down, so a new process inherits the flag.

**Fix.** A process whose first map lists it as leaving and without copies reports that map's version in `rejoin_map_version`, and the
leader drops the flag. The leader requires its own map to have that version, and the node is not ready until then, so a later removal stands.
A node that restarts while it still has copies keeps leaving.

**Cost.** It needs cluster version 3, because an older leader would never drop the flag.

**Test.** `a_drained_node_that_restarts_at_once_joins_as_a_new_node` failed before the fix.
