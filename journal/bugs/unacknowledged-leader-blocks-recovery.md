# Bug: a leader that no quorum has acknowledged blocks `proceed-without`

Status: open

Found by an independent tester of the recovery fixes (a model). The leader died, a follower won the election, and the third node died within milliseconds. The survivor kept naming itself as the leader.
Writes waited for their timeout, and `proceed-without` failed with `the cluster has a leader`. Release 0.3.0 does the same.

**Cause.** `find_leader` in `crates/log/src/view.rs` counts a leader without any acknowledgement as recently acknowledged, for any length of time.

**Fix considered.** Count it so only for the contact timeout after its election. It was not tried.

**Expected failure.** `tests/known_bugs/timing_dependent/unacknowledged_leader_blocks_recovery.py`.
