# Short rows under `dot`, tiny vectors, and exact kernel tests

Status: superseded in part by [predicted-misses.md](predicted-misses.md)

This follows [trained-lists.md](trained-lists.md), and replaces its wider descent under `dot`. A search *fails* if its recall is under 0.5.

## Clusters under `dot`

On 300,000 × 128 rows in clusters of 25, 1% to 1.8% of searches failed right after a load. Under `cosine` none did.

Clusters have no larger structure, so a search finds one only along the path that placed its rows. Under `dot`, rows are divided into
bands by norm, and the descent adds a multiple of the band's norm to each score. That suits hits with a typical cosine. But it outweighs
the query's product with a group's centroid, so all groups of longer rows ranked before the query's own cluster.

| Attempt, two seeds | Failures after the load | Steady | After a restart |
|---|---|---|---|
| Four times the groups | 1.78%, 1.04% | 0.12%, 0.18% | 0.30%, 0.48% |
| Look up the query's direction in each band, as an insert would: 8 lists of 20 groups | 0.22%, 0.20% | 0.34%, 0.36% | 0.34%, 0.50% |
| The same with the lists of the first round and twice its groups; a third seed | 0.01% | 0.01% | 0.06% |

The fixed beam was a mistake: no effort widened it, so calibration could not repair its misses. Bands are visited from the longest,
and the lookup ends at the first whose rows are too short to be hits.

## Vectors whose squares underflow

With components near 1e-30, every squared distance in the index was zero. The index alone had a recall of 0.003 under `l2`.

A tree now has a *scale*, a power of two that multiplies its rows. It is 1 unless a training finds every component below 1e-9. A later row
that would overflow makes the index rebuild itself with a lower scale before it inserts that row. The bound from exact scoring is converted in float64.
We considered a second tree for tiny rows, which would also serve collections that mix both magnitudes. It would double the code of
searching and saving. In such a collection, and below 4,096 vectors, the tiny rows still have no estimates.

## The limit on failures with few samples

MiniLM had 0.24% of failures after 40 s. We suspected the assumed ratio of 4.5 for half the effort, but 20,000 queries gave 4.1 to 5.0.
However, a sample under 2,400 queries was allowed as many failures as 2,400, which is 0.3% of 1,000.

Lowering that floor to 800 for both counts gave a recall of 0.982 and 3.35 cores for a share in one run, against 0.970 and 2.65 in a run with
a longer warmup. Two chance failures then decide the effort. So only the larger count, at half the effort, has the lower floor.

`recall_matrix --k 10 --random --correlated --queries 10000 --warmup-seconds 40 --seed 901`, one run each. Cells give the mean and the failures.

| Data | After the load | Steady | After a restart |
|---|---|---|---|
| Synthetic 1M × 64 | 0.974; 0.01% | 0.970; 0.02% | 0.967; 0.05% |
| MiniLM 300,000 × 384 | 0.974; 0.10% | 0.975; 0.08% | 0.967; 0.18% |
| Other MiniLM rows, with 5% random queries | 0.975; 0.08% | 0.968; 0.11% | 0.979; 0.03% |
| Those rows with 15 bursts of 4,000 copies | 0.974; 0.05% | 0.974; 0.05% | 0.969; 0.07% |
| Clusters of 25 under `dot` | 0.997; 0.01% | 0.995; 0.01% | 0.995; 0.06% |

After 10 turnovers of 1M × 64 rows with drift, the index alone had 0.10% at an effort tuned to a mean of 0.960.
The estimate rests on 5 to 20 counted failures, so a single replica can still exceed 0.2% for a while.

## Kernel tests

Lookup tables round the query, and two tests had been loosened to allow for that. The sums are now compared with integer arithmetic:
exactly for queries that need no rounding, and by variance and bias for others. That found a bias in AVX2, which clamped the query of 1-bit
codes at +15 but not at −15. Refined scores are again compared one by one with those of unsplit codes.

The NEON kernels passed all tests at their first run, under QEMU (`.ci/test-neon`). They have not been timed.
