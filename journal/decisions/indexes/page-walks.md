# A search touches fewer pages, and what a replica share still costs

This follows [scan-instructions.md](scan-instructions.md). The changes make a search 7% to 10% cheaper and change no answer.
**The target of 0.7 times release 0.2.0, or 1.1 cores, is missed by a factor of 2.**

## Problem

On an idle Zen 3 EPYC with AVX2, a share took 2.09 to 2.39 cores at be353732, and 1.53 to 1.67 at 0.2.0. Means of three alternating runs
of `replica_share.sh --seed 9211 --warmup 10 --duration 30`:

| Threads | 0.2.0 | be353732 | Difference |
|---|--:|--:|--:|
| `io` and `read`: searches and RPC | 1.08 | 1.73 | +0.65 |
| `indexer` | 0.21 | 0.28 | +0.07 |
| Log | 0.18 | 0.16 | −0.02 |
| Calibration | 0.05 | 0.02 | −0.03 |
| Saves, checkpoints and compaction | 0.06 | 0.05 | −0.01 |
| Recall | 0.960 to 0.965 | 0.972 to 0.976 | |

So the difference is the searches, which scan 17,000 to 19,000 entries instead of [9,300](search-cost.md). The indexer now also measures the
[isolation](outliers.md) of three rows for each overwrite. Outside the index, no function of ours has 1% of the samples of the I/O threads.

In a C loop on an Ice Lake VM, one line of a random row took 104 ns, although 32 were prefetched together. All four lines took 133 ns, and
with the row's timestamps, which lie on another page, 237 ns. So scattered reads cost pages, not lines.

## Method

One process held 3M × 64 rows, and changed its variant every 16 searches. Each search had 16 own rows, and every variant got the same queries.
Equal variants differed by 0.4%. Zen 3 was idle, with three runs for each of three builds. Ice Lake was overloaded, with one run for each build.

## Kept

The figures are the extra time of a search without the change.

| Change | Zen 3 | Ice Lake |
|---|---|---|
| Short vectors are scored before their timestamps are read. Only the nearest `k` of a batch are then tested. | 3% to 4.6% | 5.2% to 5.4% |
| The same for own rows, whose versions are not followed while the table has none after the view | 1.8% to 3.5% | 3.4% |
| Scans prefetch 72 lines ahead instead of 112. 48 and 60 are as fast. | 0.7% to 1.5% | None |
| Selections count in vector registers | 0.5% to 1.3% | 0.6% |
| Selections skip the vectors without a selected score | Within the noise | The same |
| The lists of a scan are built in place, and their summaries are read once | Within the noise | 0.5% |
| **All of those** | **7.6% to 8.1%** | **10.6%** |
| Exact distances are summed in registers, in the same order as before | 0% to 1% | Not measured |
| Own rows are found in one pass over the id index | Not measured | 0.5% |
| An unchanged length of a list is not stored, which spares the caches of searching cores | None for an insert; searches under writes were not measured | |

The first change reads vectors that the writer may be replacing, which [was rejected before](scan-instructions.md#not-built). It is the pattern of a
sequence lock: a distance counts only if the pin then covers the slot, and such a slot has not changed since the pin was created.
Filtered searches and vectors of over 256 dimensions still read the timestamps first.

## Not kept

Time of a search with the attempt, on Zen 3 unless noted.

| Attempt | Time |
|---|---|
| Prefetching 30, 200 or 400 lines ahead instead of 112 | +1%, +3%, +7% |
| Prefetching into L2; without caching | −1% each. Both [cost more on Ice Lake](search-cost.md). |
| No prefetch in the scan's loop; one for each block | +25%; +35% |
| Reading 1, 2, 4, 16 or 32 addresses in turn instead of 8 | +6%, +1%, −1.5%, +1%, +11%. Another order changes 3% to 4% of the answers, through the limits of selections. |
| Touching one line of each list first, instead of three; none | 0%; +2%. On Ice Lake −2% and −1.6%. |
| Prefetching 8 or 64 candidates ahead instead of 32; their pages first | +4%, 0%; 0% |
| Reranking batches of 24 entries instead of 40 | −1%, but 0.5% of the answers change |
| Testing for hits by comparing lanes instead of hashing | 0% |
| Planning 8 or 16 inserts together instead of 4 | 0% of an insert |
| Huge pages for arrays from 32 KiB | +10%, but this variant had its own copy of the index, and so cold caches |
| Scoring all candidates in one vectorized call | −1% in one build, and **+25%** in another. None on Ice Lake. |

We did not find the cause of that 25%, which was 180 ns for each row. We suspected misaligned spills of the sums, and moved those into registers.
But the next build was fast at every alignment of the stack. Such a dependence on the build may also explain why
[one codegen unit was slow](../serving/cost-outside-the-index.md).

Interleaving the searches of a batch was not built. A prefetch that misses the TLB holds up the instructions behind it, so other work hides
little of its page walk. That leaves about 40 dependent misses a search, or an estimated 5%, for rewriting the search as a state machine.

## Result

Three alternating runs with `--seed 9377`. The new build also had the switches of the variants.

| Build | Cores at a recall of 0.973 | At 0.976 | At 0.980 |
|---|---|---|---|
| 44f047ab | 2.26, 2.34, 2.35 | | |
| With these changes | 2.04 | 2.29 | 2.54 |

**These runs show no gain in the median.** A share follows the recall at which calibration happens to settle, and that spread exceeds the gain.
The 8% of a search alone would be about 0.1 core.

## Breakdown and roofline

Cores of a share on Zen 3, for the run with 2.04. The stages were timed in the process that only searches, at 16,900 entries and 67 µs a search.
Floors are estimates, at 3 ns a line, 40 ns for a page that misses the TLB, and four vector instructions a cycle.

| Part | Work for one search or write | Cores | Floor |
|---|---|--:|--:|
| Row scan | 5,300 lines in 180 pages | 0.33 | 0.20 |
| Exact scores, and the slots of their entries | 100 rows in 160 pages | 0.16 | 0.08 |
| Choosing lists, and their headers | 165 lists in all layers | 0.14 | 0.04 |
| Scan of centroids | 210 blocks, at 150 vector instructions | 0.10 | 0.03 |
| Features and the stopping rule | 2.1 rounds | 0.05 | 0.01 |
| Own-row lookups, hits and preparation | 26 pages | 0.06 | 0.02 |
| RPC, tokens and the kernel, for searches and writes | About a fifth of the I/O threads in profiles | 0.31 | 0.15 |
| The rest of the I/O threads, by subtraction | The tail, lists after churn, and caches and memory shared with other threads. Not isolated. | 0.41 | 0 |
| Indexer | 100 blocks of centroids, which take 60% of an insert, and about 25 pages | 0.26 | 0.08 |
| Log | | 0.16 | 0.05 |
| Calibration, saves, checkpoints and compaction | | 0.06 | 0.02 |
| **All** | | **2.04** | **0.7** |

The search alone, the indexer and the background work add up to 1.3 cores, which exceeds the target before any RPC.
It therefore needs fewer entries and candidates. The nearest gain is a calibration that always settles near 0.97.

## The release

At d1e29119, three alternating runs of 200 s took 2.85, 2.46 and 2.34 cores, against 2.24, 1.86 and 1.83 for 0.2.0: 1.32 times at the median.
Runs of 40 s at c1ef9123 had given 2.33 to 2.39 against 1.62 to 1.80. Both releases cost more in the longer runs, so only the ratios compare.
Three of 60 windows were late, at 80, 130 and 170 s, and none of 0.2.0. The load generator's longest delay was 111 and 149 ms in those runs, and 16 ms in the third.
That fits a stall of the machine, but the times of the delays were not recorded, so a periodic job is not ruled out.
