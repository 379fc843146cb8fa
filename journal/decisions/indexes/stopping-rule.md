# One stopping rule for every k and filter

Status: superseded by [predicted-misses.md](predicted-misses.md)

This replaces the yield and the contrast of [search-stopping.md](search-stopping.md) for lists of rows, and extends
[continual-calibration.md](continual-calibration.md).

## Problem

Only unfiltered top-10 searches were calibrated. Every other search took that effort times fixed margins. On 300,000 rows in
clusters of 25, like the chunks of documents, 10 hits lie in one list and calibration chose the least effort. The 26th hit lies
anywhere. Recall was 0.64 to 0.87 at `k` = 100 or under a 15% filter, while the metric showed 0.99.

An index without samples searched at effort 4. One million Gaussian rows need more, and had a recall of 0.86 for 3 s after a load.

## The rule

A search scans lists in rounds and scores each round's candidates exactly. It scans the list of rank `n` while

    n < E · (distance of the k-th hit / distance of the list)^12

`E` grows with the square of the effort, which makes the work about linear in it. Under `dot`, differences of scores are
scaled like differences of cosines.

This removed the contrast, two of the three reasons for a retry, the count of rejected candidates with its second search,
and the margins for another `k`, distant hits, filters, partial indexes, secondary shards and the graph's two kinds of filter.

Each variant below is tuned to a recall@10 of 0.960 under `cosine`. Variants alternate with the old search every 257 queries in one
process, on a busy Zen 5 VM. Cells give the time relative to the old search, and the share of searches under 0.5. *Scale* is `E` at
effort 1 over the typical number of lists.

| Exponent; scale | Synthetic 3M × 64 | MiniLM 300,000 × 384 |
|---|---|---|
| The old search | 1; 0.17% | 1; 0.38% |
| 16; 2, the first guess | 1.52; 0.23% | 1.22; 0.37% |
| 16; 100 | 1.01; 0.07% | 1.03; 0.22% |
| 16; 300 | 0.98; 0.07% | 1.07; 0.27% |
| 8; 16 | 0.97; 0.11% | 0.99; 0.27% |
| **12; 50** | 0.96; 0.08% | 1.01; 0.25% |

With too low a scale, calibration raises the effort, and with it the routing and the first round. The exponent matters little.

On synthetic 500,000 × 768, an easy set, the rule cost 1.24 times the old search. A first round of 16 lists instead of 8 made
that 1.14, and was kept. The narrow margin for split codes in every round made it 1.32.

## Classes of searches

The rule alone is not enough. On small clusters, every effort gives 0.99 at `k` = 10, so those samples say nothing about `E`.
The metric also needs samples of the other searches. So there are three classes with one calibration each: top-10, a larger `k`,
and filtered. The last two start with their first search.

| Attempt | Lowest mean of a cell | Cause |
|---|---|---|
| Independent classes; the mixed ones aim at 0.965 | 0.934 on clusters, 0.947 on Gaussian rows | Easy searches hide hard ones. On clusters `k` = 100 is the hardest, and on Gaussian rows `k` = 10. |
| A larger `k` is always sampled at 100, and a class takes at least the effort of those before it | 0.965 | Chosen |

- A search for fewer than 10 hits finds 10 and drops the rest, so it needs no class. At first that dropped a session's own
  rows among ties, which two existing tests caught.
- Targets took turns by steps, so the long steps for 100 hits left few samples for the top-10 class. They now take turns by time.
- An index without samples searches at the highest effort. A class without samples takes the effort of a reference search.
  Exact scans until the first result were not tried: they cost more, while the calibrator needs the CPU.
- An index file was saved only after changes, so that of a quiet collection often had no result. A class's first result now causes a save.
  The files of 0.1.0 still load, without their result, because an effort has a new meaning.

## The matrix, before and after

`recall_matrix --queries 300 --warmup-seconds 20`, one run each on a busy machine, with commit 1b37842 as *before*. A phase has 28 cells:
`k` = 1, 10, 30 and 100; no filter, five random filters from 90% to 1%, and a 15% slice of the space. A cell's standard error is about 0.005,
and 0.01 at `k` = 1. The table gives the lowest mean of a phase.

| Data | Metric | Right after the load | Steady | Right after a restart |
|---|---|---|---|---|
| Clusters of 25, 300,000 × 128 | `cosine` | 0.791 → 0.990 | 0.846 → 0.970 | 0.792 → 0.985 |
|  | `l2` | 0.719 → 0.989 | 0.719 → 0.989 | 0.643 → 0.989 |
|  | `dot` | 0.832 → 0.974 | 0.835 → 0.966 | 0.798 → 0.992 |
| Synthetic 1M × 64 | `cosine` | 0.976 → 0.982 | 0.956 → 0.971 | 0.977 → 0.984 |
|  | `l2` | 0.977 → 0.980 | 0.958 → 0.971 | 0.976 → 0.981 |
|  | `dot` | 0.981 → 0.979 | 0.962 → 0.952 | 0.977 → 0.980 |
| Gaussian 500,000 × 64 | `cosine` | 0.957 → 0.986 | 0.950 → 0.986 | 0.953 → 0.986 |
|  | `l2` | 0.947 → 0.984 | 0.950 → 0.984 | 0.967 → 0.985 |
|  | `dot` | 0.929 → 0.993 | 0.965 → 0.990 | 0.981 → 0.995 |
| MiniLM 300,000 × 384 | `cosine` | 0.969 → 0.962 | 0.957 → 0.962 | 0.967 → 0.973 |
|  | `l2` | 0.974 → 0.968 | 0.962 → 0.966 | 0.970 → 0.988 |
|  | `dot` | 0.964 → 0.978 | 0.966 → 0.986 | 0.960 → 0.977 |

Single cells in the steady state under `cosine`, with CPU µs. These times come from separate processes, which differ by up to 1.5 times.

| Data | Filter | `k` = 10 | `k` = 100 |
|---|---|---|---|
| Clusters of 25, 300,000 × 128 | None | 0.994, 42 → 0.995, 42 | 0.856, 202 → 0.972, 474 |
|  | Random 0.5 | 0.984, 69 → 0.997, 106 | 0.871, 333 → 0.970, 678 |
|  | Random 0.15 | 0.913, 295 → 0.984, 379 | 0.996, 1165 → 0.993, 794 |
|  | Correlated 0.15 | 0.846, 266 → 0.978, 353 | 0.994, 1057 → 0.992, 635 |
| Synthetic 1M × 64 | None | 0.956, 43 → 0.971, 67 | 0.968, 173 → 0.983, 304 |
|  | Random 0.5 | 0.968, 78 → 0.981, 144 | 0.973, 310 → 0.981, 550 |
|  | Random 0.15 | 0.962, 112 → 0.979, 221 | 0.991, 549 → 0.990, 745 |
|  | Correlated 0.15 | 0.968, 120 → 0.983, 262 | 0.992, 504 → 0.991, 774 |
| Gaussian 500,000 × 64 | None | 0.969, 757 → 0.992, 615 | 1.000, 3111 → 0.998, 1472 |
|  | Random 0.5 | 0.990, 553 → 0.998, 634 | 0.987, 728 → 0.987, 746 |
|  | Random 0.15 | 0.992, 379 → 0.991, 196 | 0.993, 1055 → 0.990, 568 |
|  | Correlated 0.15 | 0.992, 400 → 0.988, 238 | 0.993, 1059 → 0.992, 696 |
| MiniLM 300,000 × 384 | None | 0.957, 176 → 0.962, 247 | 0.981, 733 → 0.983, 852 |
|  | Random 0.5 | 0.966, 243 → 0.971, 355 | 0.987, 1017 → 0.987, 1211 |
|  | Random 0.15 | 0.997, 365 → 0.976, 562 | 0.995, 691 → 0.995, 944 |
|  | Correlated 0.15 | 0.992, 340 → 0.985, 677 | 0.996, 986 → 0.995, 1174 |

The graph index, on 100,000 clustered or synthetic rows under each metric, had a lowest mean of 0.964.

In this mixed workload the top-10 class shares the calibrator with about 10 other targets. It has few samples after 20 s, so its margin
is wide, and it spends more than a recall of 0.96 needs. Since these runs it has priority until it has 512 samples.

## Cost of an unfiltered top-10 search

The index alone under `cosine`, tuned to a recall of 0.960, with the two versions alternating in one process. CPU µs in three
consecutive intervals, and the share of searches under 0.5.

| Data | Before | After | Ratio |
|---|---|---|---|
| Synthetic 3M × 64 | 46.7, 45.1, 46.9; 0.21% | 46.7, 45.1, 47.5; 0.07% | 1.00 |
| MiniLM 300,000 × 384 | 137, 114, 120; 0.43% | 143, 117, 118; 0.23% | 1.02 |
| MPNet, 768 dimensions | 122, 114, 116; 0.28% | 114, 111, 114; 0.18% | 0.97 |
| Synthetic 500,000 × 768 | 53.0, 51.1, 50.5; 0% | 59.7, 58.5, 57.6; 0% | 1.14 |
