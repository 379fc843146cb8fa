# Bug: a founder that was emptied after a fork did not rejoin

Status: open, not reproduced

Found by a developer (a model) who tested the fixes of forks. A founder returned to a snapshot from before the cluster grew, led alone behind a partition, and stopped as a fork.
It was then emptied, as its status advises, but did not rejoin within 30 s. That happened in 2 of 42 runs of a debug build on overloaded cores. No wrong answer was seen.

**Suspected.** In the one run with a log, the fork's Raft panicked and restarted, and both sides then led the same term. The emptied node stayed at entry 0 of 704.
The real leader may have ended its replication to that node at a rejection with an equal term, without stepping down.

**Tried.** The same scenario passed all 33 runs of a release build from before those fixes, and all 20 of one with them. A smaller one, without shards and with paused peers instead of a partition,
passed 80 of 80. No test shows the bug, and no fix was tried.
