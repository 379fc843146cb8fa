# Bug 125: the quorum alert missed a replica that was cut off or out of space

**Found by** an independent tester of the operator's tools (a model). Such a replica exported `voter` 1, and a lag of 0 when 15 s behind.

**Cause.** `voter` meant only admitted and listed. Without a recent confirmation, the lag was measured against the node's own rows.

**Fix.** `voter` also needs a leader and space. The alert leaves out replicas with a space alarm too, because rows need a majority
without one. The lag is at least the age of the last confirmation, once that is over 1 s, on log and index nodes.

**Test.** `crates/cli/tests/failure_cases/monitoring.rs`. The script passes.
