# Bug: after `proceed-without`, a follower applied up to the index of a lost entry

Found by a developer (a model) while testing [another recovery](recovery-ignores-unknown-learner.md). A voter that had never restarted led the new epoch. Its follower then reported a storage failure, and writes stopped for a second.
The state machine's check of consecutive entries prevented wrong rows. In release 0.3.0, Raft panics there.

**Cause.** Heartbeats had told the lagging voter a commit position beyond its log, and the recovery lost those entries. As the leader it repeated that position. The follower counted the new entries up to that index as applied.

**Fix.** A follower accepts a commit position only from the leader's own term, or if the request names that entry. A request from an earlier term no longer reaches Raft, which would apply the remembered position while it rejects the request.

**Cost.** After an election, followers learn of earlier commits only with the first commit of the new term.

**Test.** `a_forced_recovery_spreads_no_commit_position_of_lost_entries` in `crates/log/tests/cluster/lost_logs.rs`.
