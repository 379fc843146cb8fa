# Fewer instructions and cache misses in a search

## Problem

A replica share took 2.14 to 2.26 cores in its steady state at 26b0dbc9, against 1.66 to 1.97 for 0.2.0. The difference is all in searches, which
scan 18,000 entries for a recall of 0.973, where 0.2.0 scans about 9,300 for 0.96. [search-cost.md](search-cost.md) shows why no setting of the rule removes that.
In a timer profile with AVX2, about 60% of the samples of the row scan were on arithmetic, at 215 instructions for 16 entries.

## Changes

Two builds of `recall_matrix` searched the same index at the same time on one core of an overloaded Ice Lake VM, three times. Its
stages were timed with the time stamp counter. *Synthetic* is 3M × 64, and *MPNet* is 140,000 real embeddings of 768 dimensions.

| Change | Gain by itself |
|---|---|
| Transposed lines of 1-bit and 2-bit codes, and a cheaper test of each block's scores | With AVX2, the row scan takes 5% to 9% less on synthetic rows, and 10% to 12% less on MPNet. AVX-512 needs one more instruction a line, and was not timed. |
| A selection moves only the candidates that it takes, and headers are prefetched without dependent loads | Choosing lists takes 8% to 16% less on synthetic rows, which is 1% of a search. Scoring their centroids took 1 µs more. None on MPNet. |
| Own rows are scored after the search, and found by the tag of their key | Their lookups fell from about 85 to 60 of 2,200 samples on an idle EPYC. |
| Int8 centroids are scored a line at a time | At 1M × 768 on the EPYC, from 15% of the row scan's samples to 7%. |
| [Sampled tests of cached rows](../rows/cold-reads.md) | Kernel time at 1M × 768 fell from 15% to 8% of a node's samples, in one pair of runs that also differ in their use of bulk threads. |

A whole search took 3% to 6% less. **On an idle EPYC with AVX2, a replica share at 64 dimensions took no fewer cores.** We had expected 10%, and infer that
the scan waits for memory on that CPU. Three sole replicas ran at the same time, in three rounds from second 12 to 28:

| Build | Cores | Recall |
|---|---|---|
| 26b0dbc9 | 2.47, 2.28, 2.45 | 0.968 to 0.969 |
| These changes, and those of the [first models](first-models.md) | 2.40, 2.31, 2.50 | 0.973 to 0.975 |
| Also thin LTO, which we therefore left off | 2.49, 2.31, 2.46 | 0.971 to 0.972 |

The recall rose unintentionally. The likely cause is that more samples come from the load, and so from a smaller index, for which the limit has a margin.
Replacing those samples sooner would save about 2% of a share.

Index files hold the words of entries, so they do not depend on the layout. Tables of six bits would save two more instructions a line,
and add 4% to the error of an estimate instead of 1%. Transposing in registers costs as many shuffles as the tables save.

## Roofline

Cores of a replica share on that EPYC, from a profile scaled to the measured total of 2.2. A line takes about 3 ns in a long run.
The host seems to map the guest's memory with small pages, so that each page costs a walk of about 90 ns.

| Part | Work for one search or write | Cores | Floor |
|---|---|--:|--:|
| Row scan | 5,600 lines in 180 pages | 0.58 | 0.21 |
| Scan of centroids | 1,900 lines | 0.16 | 0.07 |
| Choosing lists, and their headers | 94 lists, with 4 pages each | 0.21 | 0.05 |
| Exact scores | 86 candidates, 16 own rows and the tail, with 3 pages each | 0.29 | 0.06 |
| Features, own-row lookups and hits | | 0.14 | 0.03 |
| RPC, tokens and the kernel, for searches and writes | | 0.35 | 0.15 |
| Indexer | 800 lines | 0.26 | 0.08 |
| Log, checkpoints, saves and calibration | | 0.21 | 0.07 |

The floors are estimates from lines alone. The target of 0.7 times 0.2.0 is 1.3 cores, so it needs nearly all page walks to overlap with other work.

## Other loads

| Load | Result | Target | Where the rest goes |
|---|---|---|---|
| A share over HTTP with 1,000 tenants, one run | 5.8 cores, and refusals for 20 s, presumably while codes and partial indexes are built | 4.7 | The indexer takes 0.8 instead of 0.26. The profile is flat: SIMD kernels 26%, the operating system 14%, and hyper, tokio, axum and serde 10%. |
| Searches of 140,000 MPNet embeddings, two alternating runs on an overloaded machine, before the scan's changes | 460 and 480 µs of the server's CPU, against 607 and 1,022 for 0.3.0. Three runs refused some. | A third | The index alone takes 230 µs. It reads 10,000 lines, which need 30 µs at best. |
| 100 searches and 240 writes a second, one run of that build there | 800 µs a request, against 1,450 for Redis 8.8, which fell behind | 0.4 of Redis | A lone write takes 620 µs. It was not profiled. |

On one node with 1.5M rows of 1,000 tenants and 2,000 searches a second, the codes took 0.8 s of CPU. The partial indexes took 8 s of the indexer's,
one after another over 15 s, so they are the longer part of the start. No function took more than 5% afterwards.

## Not built

- Interleaving the searches of a batch is the only idea that could reach that.
- Reading a row's vector before its timestamps would save one of its three pages, or about 3% of a share. It breaks the store's safety argument.
- A list's estimated distance could replace its centroid in later rounds. Near-duplicates then need a margin that costs what it saves, by arithmetic.
- A first scan of one bit at 64 dimensions would pass an entry in most blocks, by arithmetic.
- PCA would shorten scans of real embeddings by a third, but needs a matrix product for each insert, and retraining under drift.
