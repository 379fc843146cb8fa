# Bug: on a graph, off-topic recall is 0.8 for some seconds after a large delete

Status: open

Found by an independent tester of the recall fixes (a model), on 20,000 × 256 rows under `l2` whose distances from their topics vary widely.
Half a second after the shorter half of the rows is deleted, off-topic queries have a recall of 0.77 to 0.88. Under steady traffic it is 0.95 to 0.98
after 4 seconds, although one run had 0.90 after 5. Release 0.2.0 has 0.90 after 4 seconds. Deleting random rows or whole topics did not show it.

A second tester saw it with ordinary queries, on 40,000 × 128 rows with log-normal norms. After the shortest 20 to 50% are deleted,
the next 1,000 queries have a recall of 0.90 to 0.935, and up to 10% of them are under 0.5. It recovers within 3 seconds.

**Cause.** Removal damages the graph. Most edges lead to short rows, and joining a removed node's neighbors in pairs does not link the
rows that are now the shortest to each other. The old efforts apply until new samples show the fall. The damage itself remains.
This is the recall of 200 off-topic queries at a fixed effort, on the graph alone with data like the first tester's:

| Graph | Effort 0.5 | 2 | 8 |
|---|---|---|---|
| Before the delete | 0.98 | 0.999 | 1 |
| Rows invisible, but still nodes | 0.97 | 0.997 | 1 |
| Nodes removed | 0.63 | 0.78 | 0.96 |
| Built from the remaining rows | 0.98 | 0.997 | 1 |

So a margin on the effort would need a factor of about 16. Like an exact scan, it could [overload a node](bug-graph-small-k-overloads.md)
with a large graph, also after the many deletes that do no harm.

**Tried, and not kept.** A removal linked some former neighbors again, with the search of an insert. Recall is at effort 0.5, on 20,000 rows
like each tester's. Churn removes and inserts 8,192 random rows under `cosine`. Times are relative, from one run of a test build on a busy machine.

| Neighbors that are linked again | Off-topic recall | Ordinary recall | Time of those removals | Time of churn |
|---|---|---|---|---|
| Unpaired, with fewer than 4 edges (today) | 0.63 | 0.83 | 1 | 1 |
| With fewer than 8 edges | 0.66 | not run | 2 | about 1 |
| Whose edges are all over 1.1 times the lost one | 0.92 | 0.98 | 7 to 10 | 1.4 |
| With fewer than 3 edges shorter than the lost one | 0.947 | 0.99 | 11 to 39 | 4 |
| All | 0.98 | 1 | about 50 | 9 |

Only the last rule reaches 0.95 on both. Limiting it to a shrinking graph would spare churn, but a removed row would still cost
0.5 to 1.8 ms on the indexer's thread, in batches of up to 65,536. A large delete would then delay the indexing of writes and the release of memory.

**Not tried.** Keep the nodes of a large delete in the graph, where they do little harm, until their neighbors have been linked again
in the background. That needs their slots and vectors for longer.

**Test.** `tests/known_bugs/timing_dependent/graph_recall_after_mass_delete.py`, as an expected failure.
