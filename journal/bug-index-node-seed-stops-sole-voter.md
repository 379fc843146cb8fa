# Bug: a sole voter whose seeds name a running index node stays down after a restart

Status: open

Found by an independent tester of the membership fixes (a model). It is a regression: release 0.2.0 starts. No data is lost.
The node's `recovery_cause` names the seed, and the node starts if its `--seeds` leave the index node out.

**Cause.** Since b5230b8, a sole voter awaits its seeds at every start, because it may have grown on another machine
(`restore_fence_when_due` in `crates/log/src/admission.rs`). A running index node does not count as a seed that has answered.

**Why it is open.** It was found too late for a fix to be tested, and none was tried.

**Test.** `tests/known_bugs/timing_dependent/index_node_seed_stops_sole_voter.py`, as an expected failure.
