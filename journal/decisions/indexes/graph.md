# The graph index

Status: superseded by [outliers.md](outliers.md)

## Problem

Each replica indexes 2.4 writes for every search, and three quarters of the writes retire a row. So
the graph must remove rows for real, forever, and reuse their slots. It must also start from an empty
collection with no training, and survive duplicates, uneven norms and data far from the origin.

The machine was shared and timings varied by up to 1.6×, so choices were made by the number of
distances that a search needs for recall@10 of 0.95. Those counts repeat exactly. Unless a table says
otherwise, each row is one run on the synthetic 64-dimension data.

## Undirected edges

A directed graph does not know which nodes point to a removed one.

| Option | Outcome |
|---|---|
| Tombstones and a periodic sweep of all edges (FreshDiskANN) | Not built: slots stay occupied until the sweep, whose cost grows with the graph |
| Search for the node's in-neighbors (in-place DiskANN) | Not built: a removal would cost as much as an insert |
| Undirected edges: the out-list is the in-list | Chosen: a removal takes 7 to 17 µs, against 100 to 150 for an insert |

A removal joins its former neighbors in pairs, nearest first. Joining only half as many pairs gave the
same search cost after one turnover (1,398 distances against 1,428) but a lower mean degree (23.1
against 26.5), so all are joined. Pairs alone [proved too few](../../bugs/graph-recall-after-mass-delete.md) when norms vary.

## Which edge a full node gives up

Running HNSW's whole pruning again costs 528 distances for each full neighbor. These rules cost 64.
`u` is the full node, `v` the new one and `w` the other end of an edge. 500,000 rows, build width 100.

| Evict the edge with the highest | Distances | Rows of 30,000 missed by their own vector |
|---|---|---|
| d(u,w) | 1,551 | 68 |
| d(u,w)⁴ / d(v,w), with the length factor capped | 1,492 | 42 |
| d(u,w)² / d(v,w), likewise | 1,421 | 15 |
| **d(u,w) / d(v,w)** | **1,411** | **4** |

The guess was that long edges needed a penalty. Every penalty made it worse.

## Build width and pruning

200,000 rows. Distances are for a fresh graph and then after two turnovers.

| Build width | Occlusion factor | Other | Insert µs | Fresh | Churned |
|---|---|---|---|---|---|
| 48 | 1.2 | | 71 | 1,405 | 2,158 |
| 48 | 1.0 | at least 20 edges | 68 | 1,411 | 2,196 |
| 64 | 1.1 | | 88 | 1,368 | 1,702 |
| 80 | 1.0 | | 97 | 1,401 | 1,477 |
| **80** | **1.1** | | **96** | **1,366** | **1,548** |
| 112 | 1.0 | | 127 | 1,449 | 1,385 |
| 80 | 1.0 | 32 edges, not 24 | 93 | 1,417 | 1,473 |
| 80 | 1.0 | upper layers searched 12 wide, not 4 | 107 | 1,584 | 1,625 |
| 80 | 1.0 | upper layers searched 1 wide | 96 | 1,262 | 1,421 |

A fresh graph hides a narrow build: width 48 looks free until the first rows are replaced. The factor
is 1.1 because of real embeddings (150,000 × 384, one turnover): at 1.0 the mean degree fell from 19.3
to 15.7 and a search took 1,549 distances; at 1.1 it fell from 24.9 to 22.5 and took 1,376. The upper
layers stay 4 wide as slack for well-separated clusters, which costs 4 to 11% here.

After 10 turnovers of 200,000 rows with drifting topics, at factor 1.0, recall at a fresh graph's effort
was 0.940 against 0.950, a search at equal recall took 90 µs against 85, and a row 223 bytes against 215.

## Hard data

- **A row's own vector.** The traversal alone missed 50 of 30,000 rows at 3M, and the promise allows 3.
  A table from each vector's hash to its node now seeds the search, at about 11 bytes a row. It does
  nothing for a query that is only near an outlier.
- **Identical vectors** share one node and sit in a list beside it, so they cannot fill a beam.
- **No training.** Each row has its own int8 scale. An estimate too small for the codes to resolve is
  recomputed in float32, which covers near-duplicates and clusters 1,000 units from the origin alike.
- **Dot product.** Edges are chosen after the inversion x / |x|², and tests cover norms from 1e-4 to 1e4.
- **Filters and deleted rows** are not tested during traversal. The beam widens until it extends well
  past the k-th accepted hit.

## Roofline, and what did not help

The test VM takes 200 to 315 ns for a dependent cache miss, and 14 ns a line with misses fully
overlapped. A search of 3M rows computes 1,932 distances and reads two lines for each, the code and
its scale: 54 µs. It measured 88 to 99. An insert measured 105 to 126.

| Attempt | Before, µs | After, µs |
|---|---|---|
| Branch-free neighbor and beam loops; search, 3 runs | 90 to 99 | 85 to 116 |
| Those, with 3 nodes in flight instead of 2 | 90 to 99 | 80 to 85, but inserts 118 to 134 |
| Those, with 4 nodes in flight | 90 to 99 | 91 to 135 |
| Sorting each bulk batch by region; insert at 1M rows, 1 run | 117 | 122 |
| Loading with degree counters instead of list scans; 3M rows, one core, 3 runs | 8.0 to 9.3 s | 10.5 to 12.9 s |

None was kept. Storing the scale inside the code's cache line would halve the lines read. It was not
tried, because a factor of 2 would not close the gap of 5 to 6 to the partitioned index
([index-comparison.md](index-comparison.md)).
