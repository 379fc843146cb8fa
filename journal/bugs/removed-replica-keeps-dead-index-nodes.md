# Bug: the map never forgot the dead index nodes of a removed replica

Suspected by an independent tester of the operator's tools (a model), and confirmed in the planner's simulation.

**Cause.** A dead node was forgotten only once its own replica had replaced its copies, and a removed replica has no nodes for that.

**Fix.** For a removed replica, live copies in any replica count. The timeout is still an hour.

**Test.** `dead_index_nodes_of_a_removed_replica_are_forgotten` failed before the fix.
