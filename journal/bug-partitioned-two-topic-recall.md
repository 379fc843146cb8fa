# Bug: on the default index, rare queries between two large topics have a recall of 0.92

Status: open

Found by an independent tester of the recall fixes (a model), with the traffic of [the graph's bug](bug-graph-two-topic-recall.md) and 8 to 50 topics
among 80,000 rows. Recall at `k` 10 is 0.92 to 0.94, while the metric shows 0.96 to 0.99. Release 0.2.0 has 0.88.

**Cause** (by reading). These queries share their groups with distant on-topic ones, and a group needs only a mean of 0.95.
[Mixtures](bug-best-hit-recall-after-other-traffic.md) count only for a `k` below 10.

**Tried.** Applying the effort of mixtures at `k` 10 too gave 0.987 with 20 topics and 0.985 with 8. But ordinary searches then took
about 1.3 times the CPU on 70,000 sentence embeddings, and 1.8 times on 300,000 rows in 20 topics (single runs, loaded machine). It was not kept.

Letting those mixtures aim at 0.95 instead of 0.98 cost nothing measurable on the embeddings, and 1.1 to 2 times the CPU on the 20 topics.
Four runs had 0.951 to 0.962, which leaves no margin. It changes the effort of every default search, and was not measured with filters,
shards or more rows, so it was not kept either. An aim between the two is the next thing to try.

**Expected failure.** `tests/known_bugs/timing_dependent/partitioned_two_topic_recall.py`.
