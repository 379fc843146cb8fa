# Bug: on a graph, rare queries between two topics have a recall of 0.78

Status: open

Found by an independent tester of the recall fixes (a model), on 80,000 × 64 rows in 200 topics. The common queries vary in their distance
from a topic, and 2% are the sum of two rows. Those have a recall of 0.77 to 0.80 at `k` 10 and 20, while the metric shows 0.99. Release 0.2.0 has 0.795.

**Cause** (by reading). A search that finds only one of its two topics has the distances and the contrast of a distant on-topic query, so it takes that group's low effort.

**Tried.** Taking the effort of similar [mixtures](bug-best-hit-recall-after-other-traffic.md) gave 0.999 at `k` 5. But it made plain searches
[cost 50 times as much and fail](bug-graph-small-k-overloads.md), and was undone. `k` 5 now has 0.89 in one run, and 0.77 in release 0.2.0.
A fix needs a measure that separates the two kinds of query, or a graph search that starts in several topics. An `exact` search is unaffected.

**Expected failures.** `graph_two_topic_recall.py` and `graph_two_topic_small_k_recall.py` in `tests/known_bugs/timing_dependent`.
