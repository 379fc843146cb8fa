# Bug: a drained index node that restarts within 5 s stays leaving

Status: open

Found by an independent tester of the operator's tools (a model). After `shards remove-node --wait`, a node that was stopped for 2 s
took no copy again, although it should join as a new node. No data is lost. Release 0.2.0 has the bug too. Stopping it for over 5 s repairs it.

**Cause.** The map forgets a leaving node only once it is down, so a new process inherits the flag.

**Why it is open.** It was found too late, and no fix was tried. A report does not distinguish a new process from a spare that has
not learned of its removal yet.

**Test.** `tests/known_bugs/timing_dependent/drained_node_stays_leaving_after_restart.py`, as an expected failure.
