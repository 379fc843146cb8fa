# Bug: on a graph, rare queries between two topics missed the recall

Found by an independent tester of the recall fixes (a model), on 80,000 × 64 rows in 200 topics. The common queries vary in their distance
from a topic, and 2% are the sum of two rows. Those had a recall of 0.77 to 0.80 at `k` 10 and 20, while the metric showed 0.99. Release 0.2.0 has 0.795.
Sentence embeddings under `l2` had [another cause](graph-short-rows-lose-edges.md).

**Cause.** The first topic that the beam entered filled it, and displaced the nodes that lead into the second.
Such a search has the distances and the contrast of a distant on-topic query, so it took that group's low effort.

**Fix.** At any effort, a search keeps 64 nodes in each upper layer instead of 4, and descends greedily from each in the layer below.
It skips those that are too distant for what its descents have gained. The scripts have 0.996 at `k` 10 and 0.998 at `k` 5.

**Not kept.** Wider upper beams alone gave 0.78 to 0.92 at effort 0.3. With topics of varied width at the lowest effort, descents only in layer 0 gave 0.94,
32 nodes gave 0.93, and the fix 0.976. The effort of [mixtures](best-hit-recall-after-other-traffic.md) [overloaded the node](graph-small-k-overloads.md).

**Cost.** The index alone, in single runs on a loaded machine. An on-topic search takes 140 to 200 µs on synthetic topics, against 40 to 130 µs.
On 70,000 sentence embeddings it takes 860 µs against 55 to 160 µs.

**Test.** `queries_between_two_topics_reach_the_recall_at_the_lowest_effort`: 0.776 before.
