# Bug 71: a rare filter that correlates with the vectors had a recall of 0.87

Found by an independent tester of queries (a model). A filter on 40% of the topics, with 4% of the searches, stayed at 0.89 while the metric showed 0.99.

**Cause.** All filters shared the effort that the sampled majority needed.

**Fix.** A filtered search takes at least twice the effort for 10 hits, and at least 2, as the design review (a model) proposed.
The [strata](rare-unfiltered-query-recall.md) raise that further for distant hits, also in partial indexes. The script gives 0.989.

**Cost.** The review measured 35% to 60% more engine CPU for filtered searches from the floor alone.

**Test.** `a_correlated_filter_keeps_its_recall_after_searches_with_an_easy_one`: 0.92 before.
`an_unknown_effort_is_never_assumed_to_be_low` now expects the higher effort. Since that floor hid whether a filtered search takes the
effort for a large `k`, the test also has efforts above it.
