# Bug: a write that was in flight during a promotion could rest on a learner's log

Found by the cluster simulation (`--replicas=3 --founders=1`, seed 15), after [a learner's log stopped bounding fences](learner-blocks-sole-voter-after-reboot.md). Before that, its report protected the write only if it arrived within a round.

**Cause.** Raft grows two voters to three with one entry, and counts the new voter as soon as the leader appends it, also toward earlier entries. The follower and the new voter committed a write that the leader had not flushed.
A power loss erased the membership entry everywhere, and the follower lost its disk. The only copy of the write was then on a learner.

**Fix.** The leader waits until no write is in flight before it promotes a learner, and resumes writes once the membership entry is appended. A log with a write that its holder helped to commit therefore names that holder as a voter.

**Cost.** Writes pause for about one commit at each promotion.

**Tests.** `a_learner_is_not_promoted_while_a_write_is_in_flight` in `crates/log/tests/cluster/learners.rs`, and `promises_hold_under_faults` in `crates/simulation/tests/simulation.rs`.
