# Bug 69: searches with a long `$in` list were never sampled

Found by an independent tester of queries (a model). With 500 UUIDs in 80% of the filtered searches, their recall stayed at 0.85.

**Cause.** To bound memory, filters over 16 KiB were left out of the samples, and ran at the effort of the short ones.

**Fix.** Every filter is sampled. The queue and the audit each drop old entries once their filters exceed 2 MiB. With the floor of
[bug 71](minority-filter-recall.md), the script gives 0.984.

**Cost.** Up to about 4 MiB, plus two filters, for each calibrated class.

**Tests.** `a_correlated_filter_keeps_its_recall_after_searches_with_an_easy_one` failed before, and now also has a long filter.
That case and `long_filters_are_sampled_within_a_memory_limit` were added with the fix, and did not run without it.
