# Bug: a copy from between a shrink and a regrowth led alone beside running peers

Found by an independent tester of the rejoin fixes (a model). Three nodes shrank to one and grew again at the same URLs. A copy of the
single node's disk then acknowledged hundreds of writes that the cluster never had.

**Cause.** Recovery does not wait for removed seeds, so the node completed both rounds with its own reports before a seed could answer.

**Fix.** No round completes until each of the node's seeds has answered or failed once.

**Cost and limits.** A removed seed that drops packets delays a recovery from reports by one request's timeout. If all peers are down
when the copy starts, it still leads alone.

**Test.** `a_copy_from_before_a_regrowth_asks_its_removed_seeds` failed 7 of 7 runs before the fix. The script passes.
