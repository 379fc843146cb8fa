# Bug 29: one member down and one restart stopped a cluster that had just become ready

Found by an independent tester of the log (a model). It showed in 4 of 9 runs.

**Cause.** Peers confirmed a flush record only after its node had caught up, and retried once a second.

**Fix.** Confirmation starts when the fence is stored ([bug 26](restart-during-catch-up-deadlocks.md)), and a node's
first request always makes each peer ask for its record.

**Tests.** The test of bug 26 covers the cause. The script passed 12 of 12 runs.
