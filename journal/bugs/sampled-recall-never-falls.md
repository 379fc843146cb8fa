# Bug: the recall metric did not fall with the real recall

Found by the developer of the index (a model). `tidegate_index_sampled_recall` showed 0.966 while 2,000 searches at `k` 1 had 0.91.

**Cause.** It was the recall of the samples at the effort chosen from them, which passes by construction. It also ignored the best hit.

**Fix.** Each sampled query is first judged at the efforts in use, by its best hit if its `k` is small. The metric is at most the mean of
about the last 256, or of those since a significant fall. A build that still had that low recall (0.916, 0.903, 0.968 for each 1,000
searches) reported 0.962, 0.918 and 0.947.

It remains a mean for each class of searches in one index. Hits in shards that were not asked are not part of it.

**Test.** `the_reported_recall_falls_while_searches_have_too_little_effort`: it stays at 0.99 without the fix.
