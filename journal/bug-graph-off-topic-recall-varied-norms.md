# Bug: on a graph under `l2`, rare off-topic queries miss the recall if norms vary widely

Status: open

Found by the developer (a model) of the [fix for large deletes](bug-graph-recall-after-mass-delete.md), in a control run.
On 100,000 × 256 rows without any delete, 500 off-topic queries after 40 s of ordinary ones have a recall of 0.83 to 0.86. Exact searches have 1.
On 100,000 × 128 rows with log-normal norms they have 0.925.

A delete makes it likelier, because a repaired graph is somewhat worse than a new one at a low effort. After the shorter half of 40,000 such rows
is deleted, they have 0.91, also 25 s later. A graph of only the remaining rows has 0.97.

**Likely cause.** The distances and contrast of these queries lie within those of easy samples, so they take a low effort instead of an exact scan.
The graph alone has a similar recall at efforts of 0.125 to 0.5.

**Tried.** Linking the nodes that gain many edges in a removal again, with the search of an insert, changed the recall by −0.17 to +0.04.

**Not tried.** A beam that widens while its distances are nearly equal, or that as a measure of difficulty. Either changes the cost of all graph searches.

**Test.** `tests/known_bugs/timing_dependent/graph_off_topic_recall_varied_norms.py`, as an expected failure.
