# Bug: a refilling replica accepts an update of a row that no peer has intact, which blocks the log

Status: open

Found by an independent tester of [an earlier fix](row-damaged-on-all-replicas-blocks-log.md) (a model), which is incomplete. A row's record was damaged on two of three replicas, and the third was emptied.
After an update of that row through the emptied node, no write committed for the 15 s of the test, not even the row's delete. 4104d282 has the bug too.

**Cause, from reading the code.** `verify_changed_rows` in `crates/node/src/writes/staging.rs` checks the accepting node's own snapshot. A node that lacks the row finds nothing to verify, and proposes the update.
The apply thread of each other replica then waits for a repair.

**Not fixed.** No fix was tried. The likely one is that a node whose store is incomplete or behind leaves the check to the leader, or answers `UNAVAILABLE` so that clients try another replica.

**Expected failure.** `tests/known_bugs/deterministic/refilling_node_logs_update_of_lost_row.py`.
