# Bug: off-topic recall was 0.82 among large groups of near-duplicates

Found by an independent tester of queries and files (a model), on the default index under `l2`, with groups of about 720 rows that differ
by 0.1%. Release 0.2.0 has 0.77. An independent tester of the clients (a model) found a worse case: if all rows share a large offset,
distant queries had a recall of 0.3 under `cosine` and 0 under `l2`.

**Causes.** Each applies where the query's distance far exceeds the spread of the rows.

1. A scan added each entry's estimate to the quantized distance of its centroid. The error of that distance exceeded the
   differences between the rows, and no margin covered it.
2. A search retries with more candidates if it has dropped some that may be hits. That test allowed a rounding error of 0.1% of the score,
   which also exceeded those differences.
3. The test took its margin from one kept entry. A row's second entry can lie in another group's list, with a far wider margin.
   Such entries displaced the precise ones, and then prevented the retry.

**Fix.** A search scores the centroids of its lists of rows in float32. The rounding allowance is 1e-6 of the score.
If a scanned list is far more compact than the kept entry and may hold a hit, its margin decides the retry.

Both scripts now have 1.000. Seven other shapes, of 32 to 768 dimensions under all three metrics, have 0.999 or more on a node.
Four of them were also run before: three had 0.73 to 0.74, and one under `dot` had 1.
Two leads of the second tester no longer repeat either: averaged queries under `l2` with a tenth of the rows near zero (0.84 to 0.89 before),
and negated queries under `cosine` with one dominant component (0.66 to 0.80 at `k` 1 before).

**Cost.** `index_benchmark` on an idle machine, medians of three runs at the same recall: 54.2 → 55.2 µs a search on 1M × 64 rows, and 50.1 → 52.1 µs on 200,000 × 384.
An off-topic search among near-duplicates may score a whole group exactly: 8 ms for a group of 30,000 × 384 at effort 4.
If all rows lie in a very narrow cone, a query from outside it may score them all: about 90 ms for 150,000 × 64 on a loaded machine. `exact` is cheaper for such queries.

**Test.** `off_topic_queries_reach_the_recall_among_near_duplicates`: 0.665 before, 0.899 without the third change, and 0.77 without the second.
