# Bug: on a graph under `l2`, rare off-topic queries miss the recall if norms vary widely

Status: fixed

Found by the developer (a model) of the [fix for large deletes](graph-recall-after-mass-delete.md), in a control run.
On 100,000 × 256 rows without any delete, 500 off-topic queries after 40 s of ordinary ones have a recall of 0.83 to 0.86. Exact searches have 1.
On 100,000 × 128 rows with log-normal norms they have 0.925.

A delete makes it likelier, because a repaired graph is somewhat worse than a new one at a low effort. After the shorter half of 40,000 such rows
is deleted, they have 0.91, also 25 s later. A graph of only the remaining rows has 0.97.

**Likely cause.** The distances and contrast of these queries lie within those of easy samples, so they take a low effort instead of an exact scan.
The graph alone has a similar recall at efforts of 0.125 to 0.5.

**Tried.** Linking the nodes that gain many edges in a removal again, with the search of an insert, changed the recall by −0.17 to +0.04.

**Fix.** At any effort, the beam is 1.5 times as wide as the number of its nodes within a tolerance of the k-th hit's distance, counting at most 1,000.
Recall and computed distances of a search of the graph alone, at an effort of 0.125, from one run of 100 ordinary and 200 off-topic queries:

| Rows | Queries | No tolerance | 5% | 8% | 12% (chosen) |
|---|---|---|---|---|---|
| 100,000 × 256, `l2`, like the script's | Off-topic | 0.813, 8,034 | 0.915, 8,810 | 0.964, 10,959 | 0.983, 14,195 |
| | Ordinary | 0.999, 3,421 | 0.999, 3,427 | 0.999, 3,432 | 0.999, 3,440 |
| 40,000 × 768, `l2`, likewise | Off-topic | 0.775, 5,072 | 0.950, 7,592 | 0.966, 9,950 | 0.967, 10,188 |
| | Ordinary | 0.933, 2,470 | 0.947, 2,517 | 0.959, 2,526 | 0.966, 2,575 |
| 50,000 × 384, text-like, `cosine` | Off-topic | 0.789, 7,703 | 0.927, 10,276 | 0.993, 18,807 | 0.994, 20,587 |
| | Ordinary | 0.991, 7,849 | 0.992, 7,871 | 0.997, 7,950 | 0.998, 8,157 |

A higher effort is worse: at 4, the first row has 0.941, and its ordinary queries cost three times as much. At 5%, counting at most 250 or 500 nodes
gave 0.918 and 0.933 at 768 dimensions, and 4,000 no more than 1,000. Data whose distances are nearly equal for every query gets the widest beam
in every search; that cost was not measured.

The script has 0.980 and 0.981, against 0.860. With 40,000 rows of which the shorter half is deleted, one run had 1.000 against 0.952.

**Tests.** `off_topic_queries_keep_their_recall_at_the_lowest_effort` (0.929 without the fix) went with the graph. There remain `off_topic_queries_keep_their_recall_among_varied_norms` and `tests/known_bugs/fixed/graph_off_topic_recall_varied_norms.py`.
