# Choosing the default index, and comparing it with other libraries

Status: superseded in part by [outliers.md](outliers.md)

## Problem

One replica's share is 12,500 searches, 22,500 inserts and 22,500 removals a second. Published
benchmarks time searches of a static index, so they do not say which index is cheapest for that mix.
The target is half the CPU of the best library. `benchmarks/peers/README.md` has the method.

## Result at commit 0cf7e07

Later runs are in [search-in-process.md](search-in-process.md).

A 32-core AMD EPYC with AVX2 only, with the three datasets running side by side. CPU µs at recall@10
of 0.95, range of 3 repeats. The synthetic seed and the sample of texts were not used for tuning. The
partitioned index was measured after 1 to 2 turnovers, and the graph after only 0.01 to 0.02.

| Data | Index | Search | Insert | Remove | Cores |
|---|---|---|---|---|---|
| 3M × 64 | Partitioned | 53 to 77 | 6.4 to 9.0 | 0.2 | 0.86 to 1.11 |
| | Faiss, 16,384 lists, 4 bits | 124 to 166 | 34 to 37 | | 2.32 to 2.84 |
| | Graph | 124 to 137 | 177 to 199 | 17 to 20 | 5.91 to 6.63 |
| | Qdrant Edge | 263 to 296 | 505 | | 14.6 to 15.1 |
| | hnswlib | 391 to 700 | 522 to 840 | | 20.5 to 23.8 |
| MiniLM, 230,000 × 384 | Partitioned | 106 to 113 | 12 to 14 | 0.2 | 1.66 to 1.69 |
| | Faiss, 1,024 lists, 1 bit | 208 to 251 | 16 | | 2.96 to 3.50 |
| | Graph | 162 to 190 | 248 to 323 | 18 to 24 | 8.02 to 10.18 |
| | Qdrant Edge | 245 to 253 | 379 | | 11.6 to 11.7 |
| | hnswlib | 315 to 322 | 535 to 544 | | 16.0 to 16.2 |
| 1M × 768 | Partitioned | 127 to 137 | 24 to 31 | 0.3 | 2.20 to 2.42 |
| | Faiss, 2,048 lists, 1 bit | 131 to 167 | 39 to 40 | | 2.50 to 2.99 |
| | Graph | 216 to 241 | 425 to 468 | 28 to 31 | 12.9 to 14.2 |

The partitioned index is cheaper than the graph in both search and insert on all three, by 5 to 6 times
in total, so it is the default. Against Faiss its median cost is 0.41 at 64 dimensions, 0.56 on
MiniLM and 0.87 at 768. **The target of 0.5 is met only at 64 dimensions.**

At 768 dimensions the recall of hnswlib and Qdrant (degree 16, build width 100) leveled off below 0.95,
so the script gave up on them. A higher degree was not tried; it would raise their insert cost, which
is already their largest.

## Repeats with AVX-512, on a busy machine

Other work shared the caches and memory, and the data had been used for tuning. Faiss's cost varied
by 1.5× between runs, and its noisy timings also misled the choice of its rerank factor. These figures
therefore do not replace the ones above.

| Data | Commit | Partitioned, cores | Faiss, cores | Ratio of medians |
|---|---|---|---|---|
| MiniLM, 300,000 × 384 | 617de6e | 1.98 to 2.62 | 3.49 to 5.22 | 0.51 |
| MiniLM, 300,000 × 384 | 906bce0 | 1.70 to 1.89 | 4.45 to 5.11 | 0.41 |
| 3M × 64 | 906bce0 | 0.99 to 1.18 | 4.01 to 4.22, with 4,096 lists only | |
| 1M × 768, two runs | 906bce0 | 2.28 to 2.92 | not finished | |

Earlier runs of Faiss alone on the shared VM gave 3.1 to 3.5 cores on MiniLM and 2.6 to 2.7 at 64
dimensions. Against those, the ratios would be about 0.55 and 0.4.

## Tuning Faiss

Each row is the best `nprobe` and rerank factor for that structure, from runs made while the other
libraries' indexes were being built. The cheapest was then measured again for the table above, where
MiniLM came out slightly worse than here.

| Data | Lists | Bits a dimension | Cores |
|---|---|---|---|
| 3M × 64 | 4,096 | 4 | 3.06 to 3.44 |
| | 16,384 | 4 | 2.90 to 3.40 |
| MiniLM | 1,024 | 2 | 3.34 to 3.56 |
| | 1,024 | 1 | 2.74 to 3.14 |
| | 4,096 | 1 | 3.38 to 3.72 |
| 1M × 768 | 2,048 | 1 | 3.79 to 4.51 |
| | 4,096, residual codes | 1 | 10.6 to 10.9 |
| | 8,192 | 1 | 4.23 to 5.04 |
| | 8,192 | 0.5 | 4.45 to 4.72 |

The guess was that long vectors need 2 bits a dimension. One bit with more reranking was cheaper, and
leaving it out would have flattered Tidegate. At 768 the fewest lists tried were the best, so fewer
still might be better. Faiss 1.16.1's `RaBitQfs` ended the process with a segmentation fault during
tuning, and on a small sample it searched 1.7 times slower than product codes, so it is left out.
