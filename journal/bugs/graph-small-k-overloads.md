# Bug: plain searches with `k` 5 overloaded a graph

Found by an independent tester of the recall fixes (a model). On 500,000 × 64 rows in 100 topics, two cores refused up to 96% of
1,000 on-topic searches a second, and took 22 ms of CPU for each answer. Release 0.2.0 served them all, at 0.4 ms. No release had the bug.

**Cause.** A search with a small `k` took the effort of any group of [mixtures](best-hit-recall-after-other-traffic.md) that covered one of its measures.
Those groups are wide enough to cover on-topic searches. A graph finds both topics of a mixture only at a very high effort, or by an exact scan.

**Fix.** A graph samples no mixtures. That undoes the change for graphs only. Narrower groups were not tried: they would
still cover the on-topic searches that lie as far from their rows as mixtures do.

The script now takes 0.43 to 0.77 ms for each answer, new or upgraded from 0.2.0. On an overloaded machine, eight of ten
intervals had no refusal, and the others 0.5% and 1.4%. The scripts of the two earlier recall bugs have 0.997 and 0.996.

**Cost.** On a graph, [rare queries between two topics](graph-two-topic-recall.md) miss the recall at a small `k` again.

**Test.** `on_topic_searches_of_a_graph_take_a_similar_effort_at_a_small_k`: 27 times the effort of `k` 10 before, and the same effort after.
