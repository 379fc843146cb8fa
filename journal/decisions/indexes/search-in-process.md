# The cost of a search in the serving process

Status: superseded in part by [batched-requests.md](../serving/batched-requests.md)

[Batches](../serving/batched-requests.md) supersede the request path described here, and [trained lists](trained-lists.md) the scan.

## Problem

A replica share cost 1.6 to 3.0 cores against a target of 1.5. A search took 100 to 175 µs in the
serving process, but 54 to 61 in the index alone.

Unless noted, the figures here come from a Zen 5 VM whose other cores were busy compiling, where the same
code ran up to 1.5 times slower from one minute to the next. So variants alternated within one process:
every 100 queries in the index alone, and every 0.5 s in the server. Compare figures only within a row
or table. The VM has no hardware counters; profiles are timer samples.

## Where the time went

One replica under a whole share on 3M × 64 rows, at a recall of 0.961, after the first two changes
below. It used 2.25 cores. Samples include the indexer's, which is 12% of all.

| Part | Share of all CPU | µs for each of 12,500 searches |
|---|---|---|
| Scanning row entries | 20% | 36 |
| Scanning centroid entries | 7% | 13 |
| The scan loop, list summaries, and the query's residual for each list | 10% | 17 |
| Resolving, selecting and sorting lists and candidates | 9% | 16 |
| Exact scoring: waiting for vectors and their timestamps, then arithmetic | 10% | 19 |
| Own rows and building hits | 2% | 4 |
| Allocation, nearly all of it cache misses on free lists | 6% | 10 |
| Waking and switching threads | 5% | 9 |
| Copying | 2% | 4 |
| Everything else: RPC, the gate, the log, the row store, placing rows | 29% | 52 |

The vector kernels share one symbol name in this profile, so the smaller ones are assigned by their
order in a profile of the index alone.

The gap to the index alone has four parts. The calibrated effort was 1.1 to 1.4, where a recall of 0.95
needs about 0.7. The tail held about 250 rows. A third of the searches changed threads. And each search
streams 450 KB through a 1 MB L2 cache, so centroids, free lists and code are cold at the next request.

A trap on the way: incremental release builds made a search from warm caches take 46 µs instead of 30,
in consecutive runs.

## Roofline

A C loop that reads runs of lines at random addresses in 256 MB of huge pages took, in ns a line:

| Run | Prefetch two runs ahead | Also touch each page eight runs ahead |
|---|---|---|
| 24 lines | 8.6 | 6.5 |
| 44 lines (a list at 64 dimensions) | 6.9 | 6.1 |
| 200 lines | 6.1 | 5.5 |

A dependent load from 1 GB took 370 ns, and single lines from 4 MB took 4 to 11 ns each. So the host
seems to map the guest's huge pages with small ones, and each list and each row costs a page walk.

At a recall of 0.96 a search reads 5,060 lines of rows' lists, 2,480 of centroids, and about 570 to
score 95 candidates. At 5.5 ns that is 31 µs if the centroids were free, and 45 µs if other tenants evict
them from L3. The index alone took 52 to 63 µs, of which the scan of rows ran at 6.1 to 7.3 ns a line. So the
scan is near its floor, and only reading fewer lines can gain much.

## Changes in the server

CPU of the I/O and read threads, at a fixed effort, with 1.90 cores before.

| Change | Gain by itself | Kept |
|---|---|---|
| Index the tail at 64 rows instead of 256 | 0.13 core; the indexer takes 0.01 more | Yes, at 48 |
| Hand reads to the pool after 15 ms of work instead of 3 | 0.10 | Yes, at 10 ms |
| Prefetch 32 candidates instead of 12 | 0.04 | Yes |
| Non-temporal prefetch of lists, to keep L2 warm | 0.04 worse | No |
| All four | 0.24 | |

The effort fell too; see [recall-calibration.md](recall-calibration.md).

## Changes in the index at 64 dimensions

| Attempt | Result at a recall of 0.96 | Kept |
|---|---|---|
| Touch the pages of one list 6 to 10 lists ahead | 0 to 1%: the stall only moves | No |
| Touch the pages of 8 to 32 lists together, so that the walks overlap | 4% to 5% | Yes |
| Prefetch a whole list at once, not one line for each line scanned | 57 → 85 µs | No |
| Lists of 176 entries, each within one page | 5% fewer lines, no change against the other stages | No |
| Prefetch the items of centroid candidates | None | No |
| Scan only the high bit of the 2-bit codes, and read the low bits of 500 candidates | 29% fewer lines in the scan, but 22% more lists and 12 µs of refining: about 17% slower | No |
| Nine other settings of the beams, the stopping rule and the margins | From 2% faster to 11% slower | No |

We had expected the 1-bit stage to save 15%. Its noisier scores mislead the stopping rule, and with 27
lines in a list, the fixed work for each list decides.

## Split codes for long vectors

After the rotation, any part of the dimensions estimates the whole dot product. A scan now reads the signs
of a third of them. The other signs of an entry are adjacent, one line at 768 dimensions, and are read for
the best 200 or so.

| Data | Dimensions scanned | Lists | Lines scanned | Refined | Scan and refining, over the exact scoring |
|---|---|---|---|---|---|
| Synthetic, 1M × 768 | 768 | 53 | 14,400 | | 4.2 |
| | 256 | 62 | 6,800 | 223 | 3.5 |
| | 256, with the shorter retry below | 52 | 5,700 | 250 | 3.0 |
| MiniLM, 230,000 × 384 | 384 | 48 | 6,400 | | 2.4 |
| | 256 | 50 | 4,700 | 247 | 2.7 |
| | 192 | 58 | 4,400 | 251 | 2.5 |
| | 128 | 79 | 4,400 | 448 | 4.6 |

Each row is a separate process, so the last column uses exact scoring, which is the same work in all, as
the unit of time. Refining costs 35 to 60 ns a candidate, so codes are split only from 512 dimensions.

**A bug.** With the 1,000 nearest rows deleted, recall at 768 dimensions fell to 0.78. The limit that
signals dropped candidates was lost between the stages, and then a retry compared the scan's estimates
with the known distance bound at too narrow a margin. With the full margin everywhere, one query in seven
retried and a search took 103 µs instead of 74. So the first pass only ranks, and retries use the full margin.

**Retries at a low effort.** At 768 dimensions 6% of the queries ran out of lists and were repeated for 16
times the hits. Four times is enough when no filter explains it.

**Another bug.** The scan for a new list's arrivals had a margin in its first stage and none in its second, so
its limit dropped most of them. Memory at 1M × 768 grew from 338 to 357 bytes a row. Without the margin it is 345.

## Result

An idle 32-core AMD EPYC with AVX2 only, data of a seed that was not used for tuning, and the two commits
alternating three times. The newer one also has the changes of [write-latency.md](../log/write-latency.md), and
still has the second bug above.

| | 75021e1 | 1ce314c | Best library | Target |
|---|---|---|---|---|
| Cores a replica share, whole process | 2.75, 2.65, 2.57 | 2.30, 2.43, 2.09 | hnswlib: 17.0, 14.2, 13.6 | 1.5, and a tenth: **missed** |
| Index alone, 3M × 64 | 0.89 to 1.02 | 0.87 to 0.89 | Faiss: 2.14 to 2.15 | Half: met |
| Index alone, 1M × 768 | 1.88 to 2.14 | 1.66 to 1.78 | Faiss: 2.20 to 2.27 | Half: **missed** |

The runs of the whole process last 32 s, too short for a turnover of the rows. Longer runs on other machines
showed the indexer rising from 0.25 to 0.55 core in waves, presumably of lists that become due for a new
centroid together. Spreading their thresholds was not tried.

Split codes gained only about 12% of a search there, against about 20% by the table above. We did not find out
why; the kernels, the churn and the recall of 0.95 all differ. Faiss with 1,024 lists, which had not been tried
before, is also 7% cheaper than with 2,048, and needs only 11 of them: this generator is easy for long lists. Inserts
are now 30% of our cost at 768, and their profile is flat: routing scans 17%, rotating 13%, copying 11%.

MiniLM was measured only on the busy machine, where Faiss took 1.66, 2.64 and 2.69 cores beside our 1.02, 0.91
and 0.89. Best against best is 0.54, so the target of half is not shown.

A build with fat LTO and one codegen unit took 17 minutes on the busy machine. Its share was 2.25 cores,
against about 2.15 in an earlier run without, which shows no gain; the release profile is unchanged.

## Not tried

- Routing all queries of a frame before scanning any, so that centroids stay in L2. By arithmetic it saves
  about 4 µs, and it needs a batched path through the server.
- Encoding hits without their 20 allocations, or an allocator whose free lists are arrays: at most 10 µs.
