# A margin for filters, a large k and models of few samples

This extends [predicted-misses.md](predicted-misses.md).

## Problem

A first model has 256 samples. Its limits are a third of the final ones, but that does not help if it predicts no misses at all, and it leaves
the error margin of the estimates unchanged. [One test failed](../../bugs/filtered-recall-varies-with-model.md) in 2 of 35 runs for that reason.

## Options

Each row repeats that test under `dot`, with an unfiltered search added. Cells have the mean and the minimum over the runs of each run's lowest recall.

| Rule | Runs | Filtered | Unfiltered |
|---|---|---|---|
| Unchanged | 24, and 6 unfiltered | 0.983, 0.953 | 0.988, 0.983 |
| At least 1.4 times the work of the first round | 6 | 0.995, 0.980 | 0.994, 0.987 |
| Estimates at a strictness of 2 | 6 | 0.997, 0.985 | 0.996, 0.983 |
| A filtered search continues while a sixth of its hits come from the second half of its lists | 16 | 0.990, 0.977 | 0.985, 0.958 |
| The same at a quarter for all searches, and a strictness of 3 under a filter | 40 | 1.000, 1.000 | 0.985, **0.945** |
| **A strictness of 3 under a filter, and estimates at a strictness of 2 otherwise** | 16 | 1.000, 1.000 | 1.000, 0.998 |

The first guess was that the model ignored hits in late lists, because traces showed many. Searches without a late hit missed rows too, so that rule was dropped.
The strictness widens the error margin, and under `dot` also scans more lists of each band. The two effects were not separated.

## Decision

With `n` samples, a filtered search multiplies the strictness by 1 + 512 / `n`, which is 1.14 at the most samples. Any other search multiplies
only that of its estimates, by 512 / `n` if that exceeds 1. So unfiltered searches cost the same as before from 512 samples on.
The search of a partial index for its own filter counts as unfiltered. The audit measures searches under the same rule.

## A large k

Only 12% of the synthetic samples have a `k` above 10, so those searches take the factor of filtered ones. The table has the recall at `k` = 100 among
20,000 rows in clusters of 25 under `dot`, for 120 models of random samples in each row. Cells have the mean and the lowest model.

| Samples | Without the factor | With it |
|---|---|---|
| 512 | 0.969, 0.956 | 0.997, 0.992 |
| 900 | 0.967, 0.957 | 0.991, 0.984 |

Among 30,000 unclustered rows, the factor adds 9% to the scanned entries and scored rows of a search at 3,600 samples, and 50% to the entries at 256.
