# Trained lists, and a scan with no work for each list

Status: superseded in part by [regional-training.md](regional-training.md)

This replaces the list storage, the centroid format and the periodic centroids of [partitioned-index.md](partitioned-index.md),
and the yield of [partitioned-search.md](partitioned-search.md). The [stopping rule](stopping-rule.md) stays.
[index-share.md](index-share.md) has later figures and the budget of training. [index-edge-cases.md](index-edge-cases.md) replaces
what this entry says of `dot`, tiny vectors and NEON.

## Problem

Searching and indexing took 1.1 of a replica's 1.9 cores. Lists that grow by splitting are poor after a load, and each scanned list
cost a centroid read and a quantization of the query. A C++ prototype with k-means centroids halved a search and cut an insert to
a third. It had no filters, no other metrics, no growth and no drift.

Three smaller faults had the same roots. Identical vectors filled many lists. An offset of 1e5 broke the 16-bit centroids. Lists of
one fixed size made a collection of one row take 736 KiB.

## Result

The product gains less than the prototype. Both indexes ran in one process on a busy Zen 5 VM, alternating every 500 searches and
4,800 inserts, each tuned to a recall@10 of 0.960. The same search took 30 to 53 µs in different runs, so compare only within a
row. The runs are from several versions with nearly the final settings.

| Data | Search, new / old | Insert, new / old | Index bytes a row |
|---|---|---|---|
| Synthetic 3M × 64, soon after the load | 0.65, 0.74, 0.75, 0.82 | 0.66 to 0.73 | 81 → 78 |
| MiniLM 907,000 × 384 | 0.55; 0.60 with both tuned to 0.15% of failures | 0.76 to 0.85 | 180 → 172 |
| MPNet 619,000 × 768 | 0.63 to 0.72 | 0.66 to 0.71 | 327 → 350 |
| Synthetic 375,000 × 64, after 3 turnovers | 0.94 to 0.98 | 0.51 to 0.55 | 91 → 84 |
| The same with drift | 0.97 to 1.06 | 0.54 to 0.61 | 90 → 84 |

The whole process, alternating on a quiet machine with `replica_share.sh --duration 30 --seed 41`. The second commit also has a few
changes outside the index, and predates the longer lists for short vectors.

| Commit | Cores a replica | Recall@10 | Search p99, ms | Load of 3M rows, s |
|---|---|---|---|---|
| 3b0f528 | 2.29, 2.35, 2.32 | 0.963 to 0.966 | 10.0 to 10.2 | 11.1 to 12.1 |
| 42c48aa | 2.12, 2.03, 1.97 | 0.966 to 0.967 | 11.1 to 16.9 | 13.4 to 14.0 |

A load is slower, because training visits each row again: 10 against 9 CPU µs a row at 64 dimensions, and 35 against 23 at 768.
Loading an index file took 0.75 to 1.03 s against 0.80 to 0.98.

Single runs on the busy machine:

- On MPNet at recall 0.95, the index alone needs 0.81 to 0.97 core for a share. The best of three Faiss configurations, run at another
  time, needs 3.30 to 4.47.
- One replica under a share of MiniLM took about 2.7 cores. Commit 1b37842 fell behind on the same 6 cores, so there is no ratio.
- In `engine_bench filters hit-counts --rows 1500000`, `k` = 10, 100 and 1,000 took 33, 183 and 769 µs against 1b37842's 54, 234 and
  1,257. Filters that match 10% to 20% took 158 to 397 µs against 85 to 224, but at a recall of 0.98 to 0.99 instead of 0.97. We did not
  separate the index's part from that of the stricter calibration of filters. The worst filter costs 6.4 unfiltered searches.

**Roofline.** A search at 3M × 64 reads about 3,000 lines of rows, 2,000 of centroids and 800 others. One core of this VM reads a line
in 3.4 to 4.6 ns, so the floor is 20 to 27 µs, and the best run took 30. The row scan is at that rate. With everything in the cache a
search still took 23 µs, in a flat profile, which is why small indexes gain little.

## The scan

An entry stores the dot product of its code with its centroid. The query is then quantized once, and a list's constant comes from an
int8 centroid. That fails where a centroid is much nearer to the query than the origin is. Such a list gets its own float32 residual,
which covers offsets and tight clusters with no global origin.

| Attempt | Gain by itself | Kept |
|---|---|---|
| Byte permutations instead of multiplications for 1 and 2 bits | A cached search fell from 35 to 23 µs together with batched appends, in separate runs. None that we could see from DRAM at 64 dimensions. | Yes. It needs VBMI, so older AVX-512 CPUs use AVX2. |
| Reading four places in turn | 4.6 → 3.5 ns a line in a C loop, but 0% on synthetic data and about 4% on MiniLM | Yes |
| Prefetching 40 or 150 lines ahead instead of 80 | 12% slower; equal | 112 |
| Touching pages first | 3% to 8% | Yes |
| Huge pages for the small arrays | 2% | No |
| 2-bit centroids at 64 dimensions | 3% slower; 25% more row lines if the top layer has them too | No |
| No split codes at 768 dimensions | Equal to 13% slower | Split codes stay, with 384 scanned signs instead of 256 |
| Split codes at 384 dimensions | 12% slower | No |
| Favoring the lists that hold the other entries of the best candidates | 3% to 10% fewer row lines, for more rounds and a miss for each candidate | No |

## Training

Lists now have any length up to 448, so they double between trainings with few splits, and few assignments go stale. At each power of
two a new generation is built beside the current one. It is also built after two thirds of the rows were deleted, which frees memory.

We expected iterations over all rows to matter most. The width of the search that places a row mattered far more.

| Change | Row lines, synthetic | MiniLM | Kept |
|---|---|---|---|
| Two global iterations after k-means within each group | 2% fewer, for 6 µs a row | 1% fewer | No |
| Excluding a row from its own centroid when comparing distances | | 11% fewer | Yes |
| Placing through 16 to 20 groups instead of 6 | 18% fewer | 26% fewer | 10 and 18 smaller groups |
| Groups of 40 (MiniLM 28) lists instead of 80, at about the same insert work | 13% fewer | 24% fewer | Yes, from 20 to 80 by size |
| A shorter or longer vector for choosing groups | None | None | No |
| 36 rows a centroid instead of 52 | 17% fewer, but 4% more time | 13% fewer, 7% less time | 64, and 46 for long vectors |

At first a restart clustered the centroids into new groups. On clusters of 25 rows, recall then fell from 0.997 to 0.990: a search
finds a row best through the groups that placed it. The file now holds the groups.

## Drift: generations or local refinement

750,000 × 64 rows, with each topic replaced once during 3 turnovers. Both designs are in commit 8329e35.

| Policy | Insert µs | Search µs | Row lines | Bytes a row |
|---|---|---|---|---|
| Only splits and merges | 3.3 | 63 | 6,800 | 83 |
| A new centroid after 0.8 turnovers of a list | 5.3 | 48 | 4,500 | 82 |
| The same, merging at 60% of a list's first size and splitting at 256 | 5.3 | 43 | 4,300 | 81 |
| Generations without a pause, 3 visits an insert | 10.7 | 45 | 3,600 | 103 |
| The same with 6 visits | 17.7 | 44 | 3,200 | 177 |

Local refinement wins. It should not cost anything without drift, though. Two global detectors failed. New topics spread evenly over
the old lists, so splits and merges stayed rare. The mean residual of new rows rose by only 2% in 1.7 turnovers.

So each list tests itself: is the mean of its rows farther from its centroid than sampling noise explains? At 375,000 rows:

| Threshold on that ratio | No drift: insert µs; row lines | Drift |
|---|---|---|
| Always replace | 3.6; 2,350 | 4.5; 4,030 |
| 2.5 | | 3.2; 4,290 |
| 3.5 | 2.7; 2,580 | 3.1; 4,630 |
| 6 | 2.7; 2,620 | 2.9; 5,010 |
| Never test | 2.2; 2,620 | |

We use 2.7. After 10 turnovers of 1M rows with drift and another seed, 0.07% of searches failed at a mean of 0.960.

## Calibrating on failures

A search *fails* if its recall is under 0.5. In 3,072 samples 0.2% is six failures, too few to count. Halving the effort multiplied them
by 5 to 9 on synthetic data and by 3 to 4 on MiniLM. So the calibrator also counts them at half the effort, and divides by 4.5.

Better lists did not shorten the tail: at a mean of 0.960, MiniLM had 0.29% to 0.46% of failures against the old index's 0.23%. Reaching
0.15% there takes a mean of 0.973 and about 70% more row lines.

`recall_matrix --k 10 --random --correlated --queries 5000 --warmup-seconds 40 --seed 77`, mean recall and failures:

| Data | Right after the load | After 40 s | Right after a restart |
|---|---|---|---|
| Synthetic 1M × 64 | 0.981; 0.02% | 0.958; 0.16% | 0.965; 0.14% |
| MiniLM 300,000 × 384 | 0.992; 0% | 0.963; 0.24% | 0.992; 0% |
| The same with 5% random queries | 0.979; 0.02% | 0.965; 0.16% | 0.974; 0.10% |
| Clusters of 25, 300,000 × 128 | 0.999; 0% | 0.998; 0% | 0.997; 0% |
| The same under `dot`, at first | 0.898; 8.8% | 0.989; 0.24% | 0.965; 1.04% |
| With 4 times the groups under `dot`, and 20 s | 0.950; 1.78% | 0.983; 0.12% | 0.972; 0.30% |
| That with seed 5 | 0.965; 1.04% | 0.987; 0.18% | 0.978; 0.48% |

A share of 0.2% has a standard error of 0.06 here. The limit applies in full only from 2,400 samples, because the first version spent
too much while it had few. Under `dot`, the effort that stored rows suggest is still barely enough for the first real queries.

## Not done

- Sharing centroids and placement hints between replicas was not built. Choosing lists is about 60% of an insert's profile, and the
  indexer takes 0.19 core under a share, so hints could save a follower about 0.1 core. They need identical centroids, which local
  refinement prevents.
- Searches of one batch do not overlap their cache misses.
- Vectors whose squares underflow float32 still get no useful estimates.
- The NEON and AVX2 paths share the new scan, and neither was timed. The AVX2 kernels pass their tests, and the NEON ones were not compiled.
