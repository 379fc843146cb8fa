# Bug: a drained index node that restarts within 5 s stays leaving

Status: open

Found by an independent tester of the operator's tools (a model). After `shards remove-node --wait`, a node that was stopped for 2 s
took no copy again, although it should join as a new node. No data is lost. Release 0.2.0 has the bug too. Stopping it for over 5 s repairs it.

**Cause.** The map forgets a leaving node only once it is down, so a new process inherits the flag.

**Why it is open.** A fix let a process rejoin if its first map listed it as leaving and without copies. That also
[undid a removal](bug-restart-undoes-node-removal.md) that came between the start and that map, which is worse, so it was reverted.
A safe fix needs the map to name the process that a removal applies to, and the command to ask the node for it.

**Test.** `tests/known_bugs/timing_dependent/drained_node_stays_leaving_after_restart.py`, as an expected failure.
