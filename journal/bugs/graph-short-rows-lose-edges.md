# Bug: on a graph under `l2`, searches missed the shortest rows

Found by an independent tester of the recall fixes (a model). In mixed traffic on 70,000 unnormalized sentence embeddings, the means of two
sentences had a recall of 0.92 to 0.945. On 70,000 other sentences (all-MiniLM-L6-v2), four series of 600 such searches had 0.948, 0.948, 0.960 and 0.982
at `k` 1 and 10. The index alone had 0.86 at the lowest effort, and only 0.90 at 32 times that.

**Cause.** A short vector is near many rows, so most new nodes link to a few short ones. A full node evicts an edge for each, but never one to a
node with only 8 edges. That left its edges to other short rows, so it lost them all, and only long, distant rows led to it.
The mean of two vectors is short, and so are its hits. Of 979 missed hits, 354 were the same three rows.

**Fix.** A full node keeps its 16 shortest edges against a longer new one, unless the new node would have fewer than 4 edges.
The four series now have 0.968 to 0.997, and the index alone 0.98 at the lowest effort. Under `dot`, where the longest rows have that role, it rose from 0.94 to 0.99.

**Not kept.** Evicting the shortest edges last, instead of never, changed nothing: they were the only ones that could be evicted.

**Cost.** About 7% of the nodes of that graph have 4 to 7 edges instead of 8. Ordinary searches there take 1.1 ms of CPU instead of 4.5, in single
runs on a loaded machine. On 50,000 × 64 rows under `cosine` after one turnover, neither searches nor inserts are slower.
A saved graph keeps its edges, so an existing one needs a rebuild.

**Test.** `means_of_two_rows_find_the_short_rows_that_most_nodes_link_to`: 0.618 before.
