# Bug 75: recall at `k` 1 stayed at 0.83

Found by an independent tester of queries (a model). The best hit lay apart from the next nine.

**Cause.** A search for fewer than 10 hits was assumed to have the recall of 10.

**Fix.** Every sample and the audit also measure the best hit alone. A search with `k` below 10 takes the effort that this needs in its
[stratum](rare-unfiltered-query-recall.md), however rare such searches are. The script gives 0.967.

**Cost.** Such searches can cost more than one for 10 hits. It was not measured separately.

**Test.** `the_best_hit_is_found_although_it_lies_apart_from_the_next_nine`: 0.94 before.
