# Bug: `proceed-without` dropped a write that a running learner had

Found by a reviewer of changed tests (a model). One voter lagged from before a `member replace`, one had lost its disk, and the third was missing. The command succeeded without the writes that the new node had.

**Cause.** The coordinator asked only the members of its own log. It took an answering seed as harmless without reading its log, and did not wait for unknown nodes to connect.

**Fix.** It also asks the nodes that have connected to it, and every seed and member that an answer names. The members are those of the newest log. Until the coordinator has run for 4 s, in which any running member connects, it repeats these checks.

**Cost and limits.** The command takes up to 4 s longer on a node that has just started. An unknown learner that is stopped or cut off cannot be asked. It keeps its files when it returns.

**Tests.** `a_forced_recovery_asks_a_learner_that_its_coordinator_does_not_list` and `a_forced_recovery_waits_for_an_unknown_learner_to_connect` in `crates/log/tests/cluster/learners.rs`.
