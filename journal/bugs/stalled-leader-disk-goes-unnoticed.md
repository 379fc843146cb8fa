# Bug: a leader whose disk hangs looks healthy

Status: fixed

Found in release 0.3.0 by an independent tester (a model).
fsync was blocked on the leader of three for 30 s, at 30,000 overwrites/s of 64 dimensions. The status showed three ready voters, and the log had no new line.
Writes stopped once a follower got SIGTERM, so a rolling restart becomes an outage. The leader's `RssAnon` was 256 MiB instead of 34.

**Cause.** The followers alone form a quorum. `crates/log/src/leadership.rs` watches acknowledgements and apply, but not the leader's own flush.
Unflushed entries are cached without a bound.

**Fix.** A node [watches its oldest pending flush](../decisions/log/peer-health.md). After 3 s it logs the stall, clears `is_voter` and hands over.

**Test.** `a_leader_with_a_stalled_disk_reports_it_and_hands_over`, and with a blocked `fsync` `tests/known_bugs/fixed/stalled_leader_disk_goes_unnoticed.py`.
