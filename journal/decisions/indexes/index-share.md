# What a replica share still costs in the index

Status: superseded in part by [regional-training.md](regional-training.md)

This follows [trained-lists.md](trained-lists.md), and replaces its training on a whole core. The target was 0.6 of the cores of commit 1b37842.
It is met on MiniLM and missed on the synthetic data.

## Result

The commits alternate. Synthetic runs had an idle machine and three replicas; the others had 8 cores of a busy Zen 5 VM.
The new commits also have a cheaper read path.

| | 1b37842 | 6233a16 or its parent | Ratio of the medians |
|---|---|---|---|
| Synthetic 3M × 64, cores a replica | 2.30, 2.27, 2.19 | 1.68, 1.65, 1.54 | 0.73 |
| The next 20 s, with the new load generator | 2.25, 2.25, 1.97 | 1.70, 1.57, 1.63 | 0.72 |
| Its load, s | 12.6, 10.6, 10.3 | 12.5, 13.3, 11.3 | 1.18 |
| Its bytes a row | 524, 525, 526 | 543, 541, 540 | 1.03 |
| MiniLM 907,000 × 384, cores of a sole replica after 35 s | 4.31, 4.16, 3.96 | 2.26, 2.28, 2.16 | 0.54 |
| Its load, s | 13.7, 16.1, 14.2 | 19.8, 15.0, 17.0 | 1.20 |
| `engine_bench`: load of 600,000 × 768, rows/s | 199,000, 148,000 | 98,000, 90,000 | 0.54 |
| Restart of 1.5M × 64 with a backlog of 100,000 writes, s | 1.2, 1.4 | 1.0, 1.1 | 0.8 |
| With 20M writes | 16.5, 20.9 | 29.7, 32.4 | 1.66 |

On MPNet 619,000 × 768 at recall 0.95, the index alone needs 1.02, 0.81 and 0.99 core. Faiss needs 4.53, 6.35 and 4.85 with the better of two
configurations of 8,192 lists; the best of three needed 3.30 in an earlier run.

With AVX2, a search of MiniLM at recall 0.95 took 63 to 96 µs and an insert 10.2 to 11.7.
With AVX-512 at the same time, they took 47 to 47 and 5.5 to 7.2.

In one run of `engine_bench filters hit-counts --rows 1500000`, filters that match 10% to 20% took 140 to 293 µs against 98 to 281, at a recall of
0.985 instead of 0.972. `k` = 100 took 293 µs against 168, at 0.987 instead of 0.974. The worst filter cost 6.8 unfiltered searches.
These classes take at least the effort of top-10 searches. We kept that floor, because [recall fell below 0.95 without it](stopping-rule.md).

## Profile and roofline

A sole replica at 1.50 cores spent about 0.7 in index searches, 0.18 in the indexer, 0.04 in calibration and 0.03 in saving the index.
The stages of a search alone, in µs:

| | Synthetic, recall 0.962 | MiniLM, recall 0.972, before the changes below |
|---|---|---|
| Rows | 16.0 for 3,670 lines | 48.7 for 16,900 lines |
| Centroids | 3.7 for 1,820 lines | 5.9 for 2,500 lines |
| Choosing lists and reading their headers | 6.3 | 12.2 |
| Exact scoring | 7.8 for 72 rows | 10.1 for 45 rows |

One core reads a line in about 3 ns from long runs, so the synthetic search's 5,900 lines need 18 of its 34 µs. Reaching that floor would save
0.2 core, and the target needs 0.3. The rest of a search is dependent cache misses, which only interleaving several searches would overlap.
That was not built.

## Attempts

Variants alternate in one process every 251 searches, each tuned to the same recall.

| Change | By itself | Kept |
|---|---|---|
| Long vectors choose from 20 lists instead of 8 | MiniLM: 8% fewer row lines | Yes |
| Also an orthogonality weight of 3 instead of 1.2 | 15% fewer together, and 10% less time; MPNet 11% and 6%. An insert costs 8% to 15% more. | Yes |
| A weight of 5; 10 iterations; 34 rows a centroid | 0%; 3%; 0% less time | No |
| Placing through 28 groups instead of 18 | Searches 4% faster, inserts 21% slower | No |
| A wider choice and a higher weight at 64 dimensions | 1% to 5% slower | No |
| 3 iterations of k-means on MiniLM | A load takes 8% less CPU, and a search reads 15% more lines | No |
| Touching three lines of each list in a separate loop | 3.5% faster; MiniLM 2% | Yes |
| Non-temporal prefetches; prefetches into L2 | 0%; 12% to 27% slower | No |
| Tighter loops to prefetch items and the pages of short vectors | 1% | No |
| Other margins, group counts and exponents of the stopping rule | At best 1% faster | No |
| Rounding each vector once in k-means | A load of MPNet takes 5% less CPU, in one pair of runs | Yes |
| Prefetching the addresses of mapped vectors before their pages | Not isolated. Prefetching and scoring fell from 0.36 to about 0.29 core between two profiles. | Yes |
| Prefetching a session's own rows in stages | Not isolated | Yes |

## The budget of training

Each doubling used to train on a whole core. Steps now get a tenth of a core. Time alone would let a fast-growing index double again first,
so each row of net growth also pays for 12 visits, or 40 in a bulk load. The price is that two generations share the memory for longer.

A load places each row 2 to 3 times, which is why it is slower than that of the untrained index.

## Sharing centroids and placement hints

This was not built, and the figures are upper bounds from profiles. Under a share the whole indexer takes 0.18 core at 64 dimensions and 0.33
at 384, and inserts alone take 0.20 to 0.33 at 768. Choosing lists is about 60% of an insert, so hints could save a follower at most 0.11, 0.20 and 0.20 core.
They need identical lists on all replicas, so every split, merge and new centroid would have to be replicated, and a slow leader's index would delay the others.
Sharing only the trained centroids saves nothing at a constant size, where no training runs.

## Catch-up

In a profile of a long backlog of overwrites, the largest costs of the applying thread were tests for vacant slots and page faults, a quarter of its time.
The store returns vacant pages to the system once a quarter of its slots are vacant, and the next overwrites fault them in again. The faster index also
skips fewer superseded versions: it inserted 18M rows instead of 10M. Neither cause was isolated or fixed.
