# Bug: a drained index node that restarts within 5 s stays leaving

Status: fixed

Found by an independent tester of the operator's tools (a model). After `shards remove-node --wait`, a node that was stopped for 2 s
took no copy again, although it should join as a new node. No data is lost. Release 0.2.0 has the bug too. Stopping it for over 5 s repairs it.

**Cause.** The map forgets a leaving node only once it is down, so a new process inherits the flag.

**Attempt.** A fix let a process rejoin if its first map listed it as leaving and without copies. That also
[undid a removal](restart-undoes-node-removal.md) that came between the start and that map, which is worse, so it was reverted.

**Fix.** On SIGTERM, a node that its map lists as drained reports `has_left`, and waits for up to 5 s until the map has forgotten it.
Only the process to which a removal applied can end it, and only by stopping. A later removal finds either no node or the new process.
Naming the process in the map would have changed a stored format. A crash ends no removal unless the node stays down for 5 s.

**Test.** `a_drained_node_that_restarts_at_once_joins_as_a_new_node` replaces the script.
