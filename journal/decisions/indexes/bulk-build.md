# Building in bulk, and training a load by areas

## Problem

One 8-core replica loaded 1M text-like rows of 768 dimensions at 14,600 rows/s, on 3.1 cores. The target is 75,000. A row took 211 CPU µs:

| Threads | µs a row | Cause |
|---|--:|---|
| `index-pool` | 87 | [Regional training](regional-training.md) placed each row about four more times, each time by a descent of its own. |
| `indexer` | 50 | A batch that also paid for training took longer than one thread's estimate. That counted as a starved pool, and the next second was serial. |
| `index-calibrate` | 27 | Its share is 0.4 cores for as long as the load lasts. |
| Requests, log and row store | 47 | |

## How a stream meets a build

A prototype of a global build took 26 µs a row, but a load arrives as writes whose end nobody knows.

| Design | Why not |
|---|---|
| Index nothing until the writes pause, then build once | The cheapest. But a search with the load's token would wait for the build: 13 s at 4M rows and 10 minutes at 200M. |
| A second tree at each doubling | Twice the memory, which is why generations were removed. |
| Train all centroids, then move the rows in slot order | The projected rows do not fit beside the index, and all lists would be half empty for minutes. |
| **Retrain a twelfth of the tree at a time, in place** | Chosen. A row with entries in two areas moves twice, 1.4 to 1.6 times on average. An area's rows are read in slot order, but sparsely. |

These were reasoned, not built. The global build serves an empty index whose rows are known: a rebuild, a state transfer, or a start without a saved index. There the projected rows are freed before the entries exist.
Both use one k-means, one router and one kernel. The projection only proposes clusters and lists; centroids, the final choice and the entries use all dimensions. So no format changed.

Regional training stays. It handles drift and slow growth in steps of a few milliseconds, the upper layers, and rows that int8 cannot tell apart. An area takes 0.1 to 0.5 s.

## The index alone

`index_benchmark` on 4 cores of a machine whose other cores were overloaded. Equal runs differed by up to 1.4 times in CPU time. Each row is one run; temporary settings and timers were not committed.
*Lists* and *entries* are those of a search at recall 0.95, among 1M × 768 text-like rows.

| Global build | CPU µs a row | Lists | Entries | Bytes a row, with the router's 6 |
|---|--:|--:|--:|--:|
| Before: grown by regions | 115 | 78 | 12,700 | 277 |
| 62 rows a list, 2 iterations | 34 | 82 | 11,900 | 284 |
| 5 iterations | 43 | 75 | 11,300 | 283 |
| 160 axes instead of 256 | 29 | 90 | 12,400 | 283 |
| Rows visit 12 groups instead of 22 | 31 | 83 | 12,300 | 285 |

Lists of 46 rows took 297 bytes a row on other rows of the same generator. We use 62 rows and 4 iterations, and free the router at the end.

| Stream | Rows retrained for each row | CPU µs a row | Lists | Entries |
|---|--:|--:|--:|--:|
| Lists of 0.7 times the target size, retrained at about 3 times that | 1.0 | 50 | 78 | 19,500 |
| 5 iterations instead of 2 | 1.1 | 57 | 75 | 17,300 |
| Rows visit 22 groups instead of 14 | 1.0 | 53 | 77 | 18,700 |
| Areas of a sixth, which took 9 more bytes a row | 1.1 | 52 | 77 | 17,400 |
| **Lists of 0.8 times the target, retrained at about 2.5 times that** | 1.5 | 60 | 73 | 16,200 |

Of the first row's 50 µs, placing new rows took 12, draining 20, projecting 4, k-means 5 and the means 2.

**Less training makes searches dearer,** so the load's CPU trades against theirs. Both indexes were searched alternately in one process, at recall 0.97:

| Search time against regional training | Text-like, 1M | MPNet, 230,000 | Topics, 3M × 64 |
|---|--:|--:|--:|
| 1.0 rows retrained for each row | 1.11 | 1.05 | 1.05 |
| 1.25 to 1.35, with a small penalty on long lists | 1.09 | 1.03 | 1.03 |

We use 1.25. A rebuild removes the extra entries; [long-lists.md](long-lists.md) has their causes.

## In the server

`bench --load-only` against one replica on 8 cores, with its files in memory. Other work, at times on the same cores, changed the rate of one binary by up to 1.8 times. These are all 8-core runs of the last two builds that were measured.
They were not strictly alternated, and 4M rows were not run.

| Rows | Rows/s before | After | CPU µs a row before | After | Index bytes a row before | After |
|---|---|---|---|---|---|---|
| Text-like, 1M × 768 | 14,600; 26,300 | 60,000; 69,500 | 211; 151 | 99; 90 | 304 | |
| Text-like, 3M × 768 | 28,100 | 43,400; 48,600 | 171 | 98; 94 | 278 | 297; 328 |
| MPNet, 230,000 | 34,100; 40,700 | 61,600; 69,500 | 117; 109 | 91; 83 | 293; 341 | 385; 433 |
| Topics, 3M × 64 | 124,000; 180,000; 180,000 | 213,000; 231,000; 278,000 | 39; 29; 30 | 24; 21; 19 | 80; 80; 76 | 80; 79; 81 |

**The targets of 4 times the rate on 0.4 times the CPU, and 0.5 times at 64 dimensions, were missed.** The CPU is about 0.55 and 0.68 times, and the rate about twice.
The index is also larger in the server than alone, where it takes 273 to 291 bytes a row. We suspect blocks that cannot be reused while the calibrator's long searches pin an epoch; that was not confirmed.

| A row at 3M × 768 | Measured µs | Limit | How the limit was counted |
|---|--:|--:|---|
| Placing and training | 57 | 26 | One global build, as in the prototype |
| Calibration | 10 | 1 | One model at the end |
| Requests, log and row store | 27 | 5 | Copying and checksumming the row |

The server used 4.5 to 6.2 of its 8 cores. One thread applies all entries, at about 4 µs a row, and the threads wait for each other between steps. A model still needs about 30 CPU seconds
after a load of text-like rows. In two runs, 8,000 searches/s overloaded the replica for longer after the load than in one run of the old binary.

A rebuild of 230,000 MPNet rows took 4 s on 4 cores beside 1,000 searches/s and 3,000 writes/s, with no failure and a search p99 of 12 ms.
At 4M × 768 the index alone took 45 µs a row to build and 53 to load. The process peaked at 1.19 and 1.18 times the index's reported bytes, and 1.02 and 1.05 times its own final size.

**A lagging tail** now goes to up to four threads with the indexer's priority, before the pool and when that is starved. Its gain under overload was not isolated.

## What failed

- **Areas in several bands.** Under `dot`, on 300,000 rows in clusters of 25 with varied norms, 0.19% to 0.5% of the searches between clusters had a recall under 0.5. Regional training had at most 0.12%.
  Retraining sooner still left 0.28% with one seed of three. The cause is unknown, so only a band with 90% of the entries has areas. After a global build that share is [as in 0.4.0](../../bugs/dot-mixtures-have-low-recall.md).
- **We expected 18 µs for retraining a row, and measured 31.** The kernel is near its limit: the projection does 1.7 billion VNNI instructions a second on a shared core. The rest is reading, rotating and encoding.
- **The first areas retrained each row 1.9 times.** They started whenever one region neared the growth at which regional training begins, and regions vary widely. That limit is now 2.8 times the new size.
- **A penalty on long lists,** for the secondary entry or in k-means, did not lower the entries of a search: 1.15 to 1.17 times the search time instead of 1.11 on text, and 1.03 instead of 1.05 on topics.
- **At 64 dimensions the router is no faster than the descent,** at about 4 µs a row. The gain there is from less training.
