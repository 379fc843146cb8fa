# Bug: a learner's log hid the loss on a majority

Found by an independent tester of the log (a model). Two of three voters returned with older copies, the third had missed their last write, and a learner had it. The cluster continued without that write, and its token stayed valid.

**Cause.** [The lost positions](shortened-majority-hides-lost-writes.md) were compared with the newest log, which was the learner's. A learner's log bounds no fence, so a voter without the write was elected.

**Fix.** They are compared with the newest log of a voter. The cluster waits, and `proceed-without` explains how to keep the learner's entries.

**Cost.** None beyond that wait.

**Test.** `a_majority_waits_for_lost_entries_that_only_a_learner_has` in `crates/log/tests/cluster/learners.rs`.
