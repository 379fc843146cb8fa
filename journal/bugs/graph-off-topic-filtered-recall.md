# Bug: off-topic filtered searches on a graph had a recall of 0.8

Found by an independent tester of the recall fixes (a model). It needed narrow topics and earlier on-topic traffic.

**Cause.** Three kinds of false evidence. A search beyond all samples got the effort of a reference search, which was audited
with on-topic queries. Off-topic samples were judged by references that missed the same topics. And a sampled row started its
search at its own node, so outliers among the rows made off-topic searches look easy.

**Fix.**

- A search that [no group of samples covers](best-hit-recall-after-other-traffic.md) is scanned exactly.
- Such a sample gets an exact reference, and any other one 16 times its effort. A group can require an exact scan.
- A sampled row is hidden from its own search in the lowest layer.
- A graph has a contrast: the distance of the tenth hit from the nearest better one, over that from the query.
- Its strata and groups aim at 0.97.

With only the exact scans and references, the script had 0.952 and the worst kind in [mixed traffic](../decisions/indexes/recall-by-kind-of-search.md) 0.906.
All but the last item gave 0.999 and 0.953. The script now has 1.000.

**Cost.** On 70,000 sentence embeddings, a graph search takes 1.5 times the CPU at `k` 10 and 3.7 times at `k` 1.
The latter included mixtures, which a graph [no longer samples](graph-small-k-overloads.md).
Exact scans grow with the rows, so a large graph pays more, above all until it has some hundred samples. That was not measured.

**Test.** `off_topic_queries_keep_their_recall_on_a_calibrated_graph`: 0.2 without the fix.
