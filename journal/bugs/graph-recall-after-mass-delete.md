# Bug: on a graph, off-topic recall was 0.8 for some seconds after a large delete

Found by an independent tester of the recall fixes (a model), on 20,000 × 256 rows under `l2` whose distances from their topics vary widely.
Half a second after the shorter half of the rows is deleted, off-topic queries have a recall of 0.77 to 0.88. Under steady traffic it is 0.95 to 0.98
after 4 seconds, although one run had 0.90 after 5. Release 0.2.0 has 0.90 after 4 seconds. Deleting random rows or whole topics did not show it.

A second tester saw it with ordinary queries, on 40,000 × 128 rows with log-normal norms. After the shortest 20 to 50% are deleted,
the next 1,000 queries have a recall of 0.90 to 0.935, and up to 10% of them are under 0.5. It recovers within 3 seconds.

**Cause.** Removal damaged the graph. Most paths lead through short rows. Joining a removed node's neighbors only in pairs linked each
to a similar one, often of its own topic, so those paths were lost. The old efforts applied until new samples showed the fall.
This is the recall of 200 off-topic queries at a fixed effort, on the graph alone with data like the first tester's:

| Graph | Effort 0.5 | 2 | 8 |
|---|---|---|---|
| Before the delete | 0.98 | 0.999 | 1 |
| Rows invisible, but still nodes | 0.97 | 0.997 | 1 |
| Nodes removed | 0.63 | 0.78 | 0.96 |
| Built from the remaining rows | 0.98 | 0.997 | 1 |

So a margin on the effort would need a factor of about 16. Like an exact scan, it could [overload a node](graph-small-k-overloads.md)
with a large graph, also after the many deletes that do no harm.

**Tried, and not kept.** A removal linked some former neighbors again, with the search of an insert. Recall is at effort 0.5, on 20,000 rows
like each tester's. Churn removes and inserts 8,192 random rows under `cosine`. Times are relative, from one run of a test build on a busy machine.

| Neighbors that are linked again | Off-topic recall | Ordinary recall | Time of those removals | Time of churn |
|---|---|---|---|---|
| Unpaired, with fewer than 4 edges (kept) | 0.63 | 0.83 | 1 | 1 |
| With fewer than 8 edges | 0.66 | not run | 2 | about 1 |
| Whose edges are all over 1.1 times the lost one | 0.92 | 0.98 | 7 to 10 | 1.4 |
| With fewer than 3 edges shorter than the lost one | 0.947 | 0.99 | 11 to 39 | 4 |
| All | 0.98 | 1 | about 50 | 9 |

Only the last rule reaches 0.95 on both. Limiting it to a shrinking graph would spare churn, but a removed row would still cost
0.5 to 1.8 ms on the indexer's thread, in batches of up to 65,536. A large delete would then delay the indexing of writes and the release of memory.

Linking in the background was also rejected: until it ends, 16 times the effort gives the second tester's ordinary queries only 0.89.
The degrees of the removed nodes are no evidence of damage, because a harmless delete of the oldest rows has equally high ones.

**Fix.** Before the pairing, a removal joins each former neighbor to the nearest one that is no longer within two hops. One neighbor can gain many edges,
so the most central one takes over the paths. That needs no search. This is ordinary recall at effort 0.25 and off-topic recall at 0.5,
on 20,000 rows like each tester's without the shorter half:

| Repair | First tester | Second tester |
|---|---|---|
| Pairs | 0.84, 0.56 | 0.84, 0.62 |
| A minimum spanning tree | 0.96, 0.89 | 0.99, 0.76 |
| Pairs, then each to the nearest | 0.99, 0.97 | 0.99, 0.78 |
| **Each to the nearest beyond two hops, then pairs** | **0.99, 0.98** | **1, 0.98** |

More edges, evicting edges of full nodes, and linking the new central nodes with a search gained little or lost recall.

Loading a saved graph drops deleted rows without any repair. It now links a node again if a quarter of its edges led to them.

With real processes, the script has 0.978 twice, against 0.72 and 0.82. With seven seeds of 40,000 or 200,000 rows like the second tester's, ordinary queries have
0.995 to 1 with none under 0.5, against 0.88 to 0.99. **Off-topic queries there have only 0.88 to 0.93**, against 0.63 to 0.83.
That was [a separate bug](graph-off-topic-recall-varied-norms.md).

**Cost.** A removal takes 16 to 33 µs instead of 5 to 14. Deleting 100,000 of 200,000 rows takes the indexer 1.8 to 3.3 s of CPU instead of 0.8 to 1.8,
and their memory is released that much later. Until then, a search near them would have to pass all their nodes, so an unfiltered one now becomes an exact scan
once its last hit ranks beyond 1/64 of the rows.

At 300 searches a second on four or more cores of a busy machine, no request failed in three runs each with the shortest and with random rows.
With the shortest, the slowest batch took 0.16, 0.20 and 3.4 s, against 0.51, 0.42 and 1.5. On two shared cores, four runs failed 65 of 800 batches,
against 111 before and 115 without the exact scan.

Churn of 2,000 writes a second on 50,000 rows takes the indexer 5.1 to 5.2 s in 30 s instead of 4.1 to 4.3, with the same latency and recall.

**Tests.** `recall_holds_after_the_hubs_are_removed`: 0.56 under `l2` and 0.74 under `dot` before. `recall_holds_after_a_load_without_most_rows`: a fall from 0.995 to 0.973 before.
`a_graph_search_is_exact_while_many_deleted_nodes_precede_its_hits` checks the results of the scan, and also passed before.
