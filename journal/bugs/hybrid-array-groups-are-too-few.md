# Bug: a hybrid search that was grouped by an array returned too few groups

Suspected by an independent tester of queries (a model), and confirmed by a test, in which an exact search returned 1 of 3 groups.

**Cause.** Each ranking has `k` groups, so the search did not look for more after fusion. But the groups of rows with several values depend on their order.
A row that is the best only after fusion can start a group that all the others join.

**Fix.** If a fused row has several values, the search looks for missing groups as any grouped search does. Their rows score below the earlier hits, like [those that fill a group](hybrid-group-members-ignore-text.md).

**Cost.** Such a search runs further rounds while it has fewer than `k` groups, also if no more exist. In a sharded cluster, the log node runs them.

**Test.** `a_hybrid_search_grouped_by_an_array_returns_k_groups`.
