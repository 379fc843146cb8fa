# Bug: `proceed-without` lost a write that a running learner had

Found by an independent tester of the log (a model). Only the missing leader and a learner had an acknowledged row. The command lost it, and the returning leader overwrote its own copy.

**Cause.** The command recorded the newest log of all members as the recovered one, but only a voter can lead the new epoch. The returning member concluded that all its entries had been recovered.

**Fix.** The command is refused while a learner's log is newer than every answering voter's. The error names both remedies: start a voter with a copy of the learner's directory, or stop the learner.
The recorded log is therefore always a voter's, and a returning member or learner with a lost write keeps its files.

**Cost.** A learner that is ahead by only an empty entry causes the refusal too.

**Tests.** The two tests of forced recoveries in `crates/log/tests/cluster/learners.rs`, one for each remedy.
