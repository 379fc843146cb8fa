# Bug: after a reboot, a single node waited for an entry that only its learner had

Found by an independent tester of the log (a model). With a leftover learner, a single node served nothing after about one reboot in eight.

**Cause.** A leader sends an entry before it has written it. The learner's report put that entry into the voter's fence, and only a leader could have sent it back.

**Fix.** A learner's log does not bound another node's fence, because it counts toward no write's commit, which needed [another fix](promotion-commits-write-on-learner.md). An entry that it reports as committed still does. This costs nothing.

**Test.** `a_rebooted_sole_voter_does_not_wait_for_an_entry_that_only_its_learner_has` in `crates/log/tests/cluster/learners.rs`.
