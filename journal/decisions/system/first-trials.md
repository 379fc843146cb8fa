# Index libraries and first trials

These trials measured other libraries and throwaway prototypes, not Tidegate, and their code is not in the repository.
The [index comparison](../indexes/index-comparison.md) has figures of the product beside libraries.

One shared 32-core AMD EPYC VM (Zen 5, AVX-512). Figures are CPU µs per operation at recall@10 of
about 0.95 on 3M × 64 synthetic rows in topics. Ranges span runs, which varied by up to
1.8×, so only ratios within one run are reliable.

"Cores" is arithmetic: the best figures times a replica share's 12,500 searches and 22,500 upserts
a second. It leaves out deletes, network, log and disk, which favors the libraries.

## Peers

| Library | Settings | Insert (bulk) | Search, single | Search, batch of 3,000 | Cores |
|---|---|---|---|---|---|
| hnswlib 0.8.0 | M=16, efC=100, ef=97 | 443 | 242–548 | 270–486 | 13 (16 typical) |
| Qdrant Edge 0.9.0 | m=16, efC=100, int8, 2× rescoring, ef=73 | 444 | 397–616 | | 15 |
| SVS 0.5.0 | dynamic Vamana, float32, degree 32 | 455–990 | 246 | 245 | 13 |
| SymphonyQG (rabitqlib) | degree 32, ef=130; static | 400 | 104–147 | 102–143 | 10 |
| ScaNN 1.4.2 | 4,096 leaves, 112 searched, reorder 200 | 29 | 315 | 204 | 3.2 |
| Faiss 1.16.1 | IVF16384,PQ64x4fs,RFlat, fast-scan quantizer, nprobe=98; no delete | 92 | 256–433 | 98–173 | 3.3 |
| Faiss 1.16.1 | IVF4096, likewise, nprobe=74; training left out | 26 | 356–436 | 117 | 2.0 |

| Server (1M rows, one client, one request at a time) | Search | Insert |
|---|---|---|
| Redis 8.8 vector sets, int8, unthreaded | 765 | 717 |
| Qdrant 1.18.3, gRPC, int8 (not an official release build) | 2,375 | 1,890 before indexing; 586 in bulk with it |
| Chroma 1.5.9 | 2,400 | 8,250 |
| pgvector 0.8.1 | 2,475 | 6,145 |

## Our trials

Throwaway Rust with VNNI kernels, huge pages, prefetching and float32 reranking; one query at a
time; no deletes, versions or filters; lightly tuned.

| Index | Insert | Search | Work per search | Cores |
|---|---|---|---|---|
| Graph: one layer, degree 32, int8, build beam 128, search beam 128 | 109–196 | 74 | 2,440 distances | 3.4 |
| Same, build beam 64 | 69 | over 139 (recall 0.942) | | |
| 8,192 partitions, int8, flat centroid scan, 96 probed | 4.4 | 169 | 36,600 rows | 2.2 |
| 32,768 partitions under 1,024 groups, 4-bit residuals, 128 probed (recall 0.949) | 5.4 | 60–73 | 13,100 rows | 0.9 |

For partitions, insert is the centroid lookup alone: training, appending and splitting are extra.

An exact int8 scan costs 1 ns a row from cache and 3.4 ns from memory (19 GB/s a core). So a tail of
8,000 rows adds 9 µs to every search, and 2 s of writes adds 60: keep it short. 150,000 searches/s
at 420 KB each is 63 GB/s, so 12 replicas on one machine may hit memory bandwidth first.

**A budget for 1.5 cores:** a search takes 55 µs in the index and 20 in RPC and gate (0.94 core); a
write takes 8 µs in the index, 2 in the row store and 5 in log and RPC (0.45 core). An RPC costs
31 µs when each message wakes a thread and 2 µs when coalesced, so batching decides that line.

## Sharding by neighborhood

K-means cells packed into balanced shards by affinity; a query ranks shards by its nearest cells.
Entries are mean shards probed → share of the true top 10 that they hold.

| Data | 4 shards | 16 shards | 83 shards |
|---|---|---|---|
| Synthetic, 3M × 64 | 1.5 → 0.992 | 2.9 → 0.993 | 3.9 → 0.983; 7.2 → 0.992 |
| all-MiniLM-L6-v2, 200,000 × 384 | 2.6 → 0.986 | 6.4 → 0.982 | 14 → 0.956; 31 → 0.984 |

The synthetic data shards more easily than real embeddings do.

## Calibration of the synthetic data

200,000 rows each. The real text is software package summaries.

| Data | Local intrinsic dimension | hnswlib recall at ef 16, 32, 64, 128 | IVF1024 recall at 4, 16, 32, 64 probes |
|---|---|---|---|
| all-MiniLM-L6-v2, 384 dimensions | 23.0 | 0.82, 0.90, 0.94, 0.97 | 0.69, 0.83, 0.88, 0.92 |
| Synthetic topics, 64 dimensions | 22.6 | 0.80, 0.90, 0.95, 0.98 | 0.67, 0.87, 0.92, 0.95 |
