# Placing rows in shards, and choosing the shards to ask

Since this entry, every shard count has [4,096 cells](one-hop.md) and rows can [overlap](shard-overlap.md). Shards now calibrate to 0.97: with 0.96
and a bound for all further shards, whole searches measured 0.952 on MiniLM, and 0.950 to 0.958 on 500,000 synthetic rows.

## Problem

By hash of the id, every search asks every shard, so adding shards adds no search capacity. By neighborhood a search
asks a few, but how many depends on the data: an earlier trial needed 4 of 83 shards on synthetic vectors and about 30
on text embeddings. The number must therefore be learnt, and a row's shard must be the same on every CPU.

"Shards asked" below is the mean number that holds 99% of the true top 10. Unless noted, figures are single runs on
4 cores of a busy Zen 5 VM, on synthetic 3M × 64 rows.

## The two placements

From `examples/compare_placements.rs`, whose shards answer exactly. By hash, a search asks every shard, misses nothing,
and rows and searches are even.

| Data | Shards | Asked | Routing recall | Largest shard / mean | Hottest shard / mean | Assign a row, µs |
|---|--:|--:|--:|--:|--:|--:|
| Synthetic, 3M × 64 | 4 | 1.72 | 0.989 | 1.03 | 1.02 | 1.3 |
| | 16 | 2.85 | 0.992 | 1.05 | 1.14 | 3.7 |
| | 80 | 7.69 | 0.993 | 1.08 | 1.90 | 2.1 |
| Synthetic, 1M × 768 | 4 | 1.02 | 1.000 | 1.05 | 1.04 | 5.7 |
| | 16 | 1.04 | 0.994 | 1.10 | 1.14 | 15 |
| | 80 | 1.79 | 0.994 | 1.14 | 2.38 | 16 |
| all-MiniLM-L6-v2, 230,000 × 384 | 4 | 2.48 | 0.992 | 1.03 | 1.03 | 3.2 |
| | 16 | 8.43 | 0.994 | 1.03 | 1.27 | 9.4 |
| | 80 | 29.1 | 0.993 | 1.10 | 1.95 | 12 |

The synthetic generator at 768 dimensions is almost perfectly separable, and says nothing about real embeddings.

Whole processes, one replica on 4 cores, switching the placement online, three alternating runs. The rates are low, so
most of the CPU is wake-ups and packets, which batching amortizes at higher load.

| Data | Shards | Searches/s | CPU µs a search: hash | Neighborhood | Recall: hash | Neighborhood |
|---|--:|--:|---|---|---|---|
| Synthetic, 500,000 × 64 | 4 | 4,000 | 506–512 | 437–451 | 0.980–0.984 | 0.976–0.978 |
| | 16 | 1,500 | 2,246–2,349 | 1,242–1,415 | 0.990–0.993 | 0.969–0.971 |
| all-MiniLM-L6-v2 | 4 | 4,000 | 589–618 | 418–575 | 0.971–0.975 | 0.950–0.967 |

These runs precede the higher target of the last section.
MiniLM on 16 shards overloaded the 4 cores in five of six runs, so it gave no comparison; 80 processes were not tried.
Writes cost more by neighborhood: a log node publishes 300,000 a second with 1.0 to 1.2 cores, against 0.2 to 0.3 by hash.

Neighborhood is the default, except where training predicts that searches would ask over 85% of the shards.

## Finding the nearest cells

The first version searched 2,600 int8 centroids in two levels, 6 groups for a row and 24 for a query. At 80 shards it
asked 21, three times the earlier trial. The guess was a bad packing. It was not: a query's true neighbors lay in 2.0
shards on average. The misses were a tail of shards that the query's beam never saw.

| 80 shards, 160,000 sampled rows | Shards asked | Assign a row, µs |
|---|--:|--:|
| Two levels for rows and queries | 20.7 | 2.9 |
| Two levels for rows, all cells for queries | 14.6 | 2.9 |
| All cells for both | 12.9 | 22–32 |
| The same with a quarter of the cells | 15.5 | 7 |
| The same with 15 iterations instead of 5 | 10.3 | |
| The same with 500,000 rows and 10 iterations | 8.5 | |

Scanning every cell was best, but the int8 kernel takes 10 ns a cell, since it reduces each row separately. The
partitioned index's block kernel computes exact integer sums for 16 rows of 4-bit codes at once. On it, 4,000 cells take
2.4 µs, and the second level went away. Its sums are exact and no later operation is fused, so a test can require equal bits from
AVX-512, AVX2 and the scalar code. NEON has not been run.

## Ranking shards

| Rule, all cells scanned, 80 shards | Synthetic | MiniLM |
|---|--:|--:|
| Distance of the shard's nearest cell, less the best, over the k-th hit's distance | 15.2 | 32.7 |
| Sum over the shard's cells of a weight that decays exponentially with distance | 12.9 | 28.2 |

A fixed number of shards needed 31 where the adaptive rules needed 21, in the two-level version. Scaling the decay by the
k-th hit's distance gained nothing over scaling it by the nearest cell's, so ranking needs no hit. Training picks the decay rate.

## Assigning rows

The surprise was that the rule for rows matters as much. A row near a boundary goes to whichever cell happens to be nearest,
often away from its neighbors. Giving it to the shard with the greatest weight, as a query would, averages that out.

| 28 shards, each change alone unless noted | Synthetic | MiniLM |
|---|--:|--:|
| Nearest cell; 3,600 cells, 128 rows a cell, 12 iterations | 4.98 | 11.6 |
| Heaviest shard | 3.71 | 11.6 |
| Weights times the cell's rows | 5.06 | 11.7 |
| Both (chosen) | 3.51 | |
| 256 rows a cell and 30 iterations (chosen, with 24) | 3.94 | |
| 8,100 cells; 5,400 for MiniLM | 3.41 | 12.5 |

Commit 4cd607c has the nearest-cell rule. More cells would double the cost of every write, so the limit stays at 4,096. None of these helps MiniLM, whose 230,000 rows
are too few to fill the cells. The heaviest-shard rule can favor some shards, so training narrows it until they are even.

Cells are packed by simulated annealing on how often two cells are near the same row. It is insensitive: 6, 16 or 48 links a row gave
7.3, 6.8 and 6.5 shards after calibration, a hotter start 6.7, and a lower price for imbalance 7.1 with a largest shard of 1.15.
A cell with over a quarter of a shard's rows, as a burst of duplicates makes, is divided by hash of the id.

## Calibration

A node needs about 1,000 searches of all shards to place a 99% limit, which at 2% overhead takes minutes. So training supplies a
prior from 3,000 held-out rows, and sampled searches refine it. The first prior used neighbors of mean rank 10, not 5.5, and asked 6.8
shards where the exact limit needed 5.0. It is still cautious, at a recall of about 0.993.

The prior was wrong for queries unlike the rows: in a test with other topics, recall was 0.85 over 1,000 searches, because samples
outweighed it too slowly. Now a search whose first round finds its k-th hit farther away than training ever did leaves the prior,
and a run of misses discards a calibration altogether.

Filters and a large k need far more shards: at 80, 13 for a filter that matches 20%, 39 for 1%, and 44 for one that matches a single region.
One limit for all would sacrifice the rare kinds. They are classed by the distance of the first round's k-th hit, which needs no
estimate of selectivity. With five kinds interleaved, each kept a routing recall of at least 0.988 on all three data sets.

The budget was to be 1% for routing and 3 to 4% for each shard. But a shard's margin over 0.95 is only for sampling error: at 768
dimensions, with perfect routing, searches measured 0.958 to 0.961. At 64 dimensions this was hidden, because shards also calibrate on the harder
queries for which they are second choice. Shards now calibrate to 0.96. The CPU cost of that was not measured.

| Whole searches, recall@10 | Before | After, by 10 s window |
|---|---|---|
| Synthetic × 768 | 0.958–0.961 on 4 shards | 0.965–0.970 on 16 |
| MiniLM, 4 shards | 0.950–0.967 | 0.957–0.966; 0.970–0.976 in a second run of 170 s |
| MiniLM, 16 shards | | 0.964–0.971 |

## Calibrating on the searches that matter

With the higher target, whole searches on synthetic rows measured 0.98 to 0.99 for minutes. The first guess was the
extra 0.01. It was not: without it, recall was no lower. The cause was the samples. A shard sampled every search of
the first round, also those for which it was the second or third choice. For such a query it holds a few near rows,
and the rest of its own top 10 are distant, hard to find and discarded by the merge. They set the effort of all searches.

One replica, single runs on a shared machine, recall@10 by 10 s window after 20 s of warmup. Synthetic data is 1M × 64,
and 2M × 64 where cores are given, for 4,000 searches/s on 4 reserved cores.

| Shards calibrate on | Synthetic, 4 shards | Cores | Synthetic, 12 | Synthetic, 32 | MiniLM, 4 | MiniLM, 12 |
|---|---|---|---|---|---|---|
| All first-round searches (before) | 0.981–0.989 | 2.75, overloaded | | 0.972–0.977 | 0.961–0.963 | 0.957–0.961 |
| The same without the extra 0.01 | 0.986–0.990 | | | | 0.963–0.971 | |
| Only those for which they are nearest | 0.959–0.964 | | | | 0.953–0.955 | |
| The same with an extra 0.02 | 0.967–0.972 | 1.85 | 0.956–0.964 | 0.958–0.966 | 0.967–0.969 | 0.961–0.963 |
| The same with 0.01, and twice the effort for the others (chosen) | 0.970–0.971 | 1.86 | 0.959–0.963 | | 0.958–0.966 | 0.966–0.970 |

The third row is too close to 0.95: the hits in the other shards lie at their edge, and are found less often. The
fourth repairs that, but also raises the effort of collections that are placed by hash, where nothing is missed. An exact
estimator would count a shard's misses only within the final k-th score, which a shard does not know in the first round. It was not built.
