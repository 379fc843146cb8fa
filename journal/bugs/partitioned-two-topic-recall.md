# Bug: on the default index, rare queries between two large topics had a recall of 0.92

Found by an independent tester of the recall fixes (a model), with the traffic of [the graph's bug](graph-two-topic-recall.md) and 8 to 50 topics
among 80,000 rows. Recall at `k` 10 was 0.92 to 0.94, while the metric showed 0.96 to 0.99. Release 0.2.0 has 0.88.

**Cause.** All lists of a large topic are about equally near, so the [stopping rule](../decisions/indexes/stopping-rule.md) scanned a nearly fixed number.
Two topics need twice as many, but such queries share their calibration groups with distant on-topic ones.

**Fix.** At any effort, a search scans at least 8 times as many lists as the mean rank of the lists that had its hits.
Recall@10 of 400 two-topic queries at the lowest effort, under `cosine`:

| Factor | None | 4 | 6 | **8** | 10 |
|---|---|---|---|---|---|
| 80,000 × 64 rows in 20 topics | 0.832 | 0.877 | 0.952 | 0.976 | 0.989 |
| 150,000 × 96 rows in 60 topics of varied width | 0.853 | 0.896 | 0.943 | 0.974 | 0.984 |
| 70,000 sentence embeddings | 0.913 | 0.922 | 0.939 | 0.952 | 0.966 |

The script has 0.976. In three runs of mixed traffic, one under each metric, the lowest mean of 39 kinds of search was 0.978.

**Not kept.** Applying the effort of [mixtures](best-hit-recall-after-other-traffic.md) at `k` 10 gave 0.985, at 1.3 to 1.8 times the CPU.
Letting them aim at 0.95 gave 0.951 to 0.962.

**Cost.** The index alone, in single runs on a loaded machine. On one million rows of the reference workload at effort 0.8, 45 → 49 µs, with
a recall of 0.964 → 0.971. On the embeddings at effort 0.4, 49 → 58 µs. A two-topic query takes up to 2.6 times as long.

**Test.** `queries_between_two_topics_reach_the_recall_at_the_lowest_effort`: 0.887 before.
