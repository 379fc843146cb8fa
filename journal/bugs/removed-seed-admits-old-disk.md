# Bug: a removed node counted as a seed for growth

Found by an independent tester of the rejoin fixes (a model). A single node whose only seed was its retired predecessor grew to three.
A copy of its disk then led alone and lost an acknowledged write.

**Cause.** `member add` counted any seed that was silent or had the cluster's id, although only voters learn of the change.

**Fix.** If an earlier set of voters would become a minority, only running voters count. Otherwise one seed of any kind suffices,
so stale seeds do not block the exchange of members in a cluster that was never small. Sizes from before 0.3 are known only from the retained log.

**Test.** `a_removed_seed_does_not_let_a_single_node_grow`. The script passes because its `member add` is refused.
