# The stand-ins for 200M × 768

## Problem

The design puts a replica of 200M × 768 on 32 cores and 128 GiB. Its parts had been measured with at most 500,000 such rows in a server.
[docs/benchmarks.md](../../../docs/benchmarks.md#stand-ins-for-200m-rows) has the commands, and [the last section](#all-figures) every figure. We had 8 cores of a busy VM for about two hours, which gave 4 to 7 cores of work, and 10 cores for the run with 50M rows.
Each figure here is one run.

## What the runs found

| Finding | Change | Its gain |
|---|---|---|
| At 6M rows, every default search had an effort above the limit for socket threads. So all ran on the 8 bulk threads, which waited for the disk. That path never marked the table as cold either. | A cold table allows 8 times the effort, because its reads have their own threads. Bulk reads report their disk use. | From 874 searches/s at a p99 of 1 s to at least 2,400 at 34 ms, and from 34 to 22 reads. The first run also shared its cores with a build. |
| Training read vectors through the mapping. `madvise`, page faults and reclaim took about half of a cold load's CPU. | Background reads use the batches of requests | Not measured alone: the one load without it failed on memory, at a tenth of the size |
| Draining read the vectors that clustering had just read | It reuses them | From 8.1 to 5.2 reads a row at 300,000 rows; 5.9 at 2.2M. The index is the same. |
| The generator took 27% of the index benchmark's load | Four vectors share a pass over its table | To 23%. We had hoped for half. |

The 31.7M rows were loaded without the reuse, because restarting that run would have cost more than it gained.

## The misses

**Memory: 505 bytes a row, not 450.** The layout explains all of it:

| Part | Bytes | What could shrink it |
|---|--:|---|
| Two entries: 104 to scan, 104 to refine | 208 | One refinement for both: 48 |
| Centroids, locations, hashes, vacancies | 69 | |
| Id, short attributes, and the reference to the text | 112 | Interned names: about 40 |
| Version, vector address, id index, checkpoint positions | 80 | |
| Attribute index, with the hash of each text | 36 | No terms for long strings: about 20 |

The stand-in also allows only 0.3 GiB that does not scale. A node with 62,500 rows did use 0.3 GB under load, but the large one used up to 1.1 GB above its rows.
Under writes, the allocator's arenas grew by 0.65 GB. They also grew by 0.55 GB in a phase with cold searches and a rewrite of the index images; we did not separate those two.

During the load, the vector index reached 326 bytes a row, against 276 after a restart. We guessed at a wave of retraining, but the index alone stays between 274 and 292 at every size.
The likely cause is the calibrator: its cold searches hold a grace period, so moved lists cannot reuse blocks. That excess would follow the write rate, not the rows.

**Writes: 15,000/s, not 30,000.** The target needs 58 MB/s of synchronized log and 22,500 scattered pages a second. That is 22% and 34% of what this disk gave `fio`,
before index saves, and other work used it too. The server used only 1.8 to 3 cores, and the generator itself sent up to 15% of the writes late. So this machine cannot show whether the code reaches the target.

**Searches.** 2,400/s take 53,000 of the disk's 102,000 reads/s. The float32 replica saturated at 3,350/s, with about 80,000 reads/s in all. Each costs 1.6 ms, where the index alone needs about 0.4 ms at a recall of 0.95:
0.7 ms go to disk reads, and the stopping rule delivers 0.985. From 0.95 to 0.97 alone, the entries grow 1.8 times.

**The load: 200 to 300 µs a row**, where one placement takes 20 to 40. Retraining at 1.8 times the size visits each row 1/ln 1.8 = 1.7 times, and each visit clusters and places two entries.
The profile is flat: routing 30%, k-means 15%. Retraining only at 3.24 times the size during a load, and catching up afterwards, would by arithmetic save a fifth. It was not built.

A load of 50M × 16 kept only 4.7 of 10 cores busy. The indexer's serial part takes 8 µs a row, which allows 125,000 rows/s on any number of cores, and the pool waits for most of it.

**The slowest batch of a load** includes back pressure: `bench` keeps 131,000 rows in flight, which take 2 s at 61,000 rows/s. That does not explain 15 s.
Refused batches retry every 50 ms in no order, so one can lose many times; we did not confirm that.

**A share at 50M × 16: 32 of 60 windows.** It takes 6.1 of the 10 cores that it shares with the generator, and a search takes 390 µs, against 165 at 2M rows.
Eight of the late windows were in the first 100 s after the load. Fourteen in a row began 18 minutes after the start, when the periodic purge is due,
and its thread used 126 CPU seconds in that run. A purge runs as `ingest`, so it does not yield to searches. We did not repeat the run without it.

**Restart: 70 s at 50M rows**, of which the vector index took 53. The disk could read those 15 GB in 37 s, but adding lists is serial, at 1.1 µs a row.
So 200M rows would take over 4 minutes on any number of cores. A requested purge is linear too, at 2.6 µs a row, and would come near its timeout of 600 s.

## 50M × 16 again

This build loaded images [in parallel](../indexes/index-images.md#loading-in-parallel), and ran a periodic purge as `maintenance`. It lacked [the fix for retraining after a start](../../bugs/recall-falls-after-restart.md).
The server and the generator had 12 of 32 cores, but other work ran on those too, or on the rest and on the same disk. The disk had no room for 100M rows: this run's files peaked at 25 GB.
In each share, the marker file of the purge was set back, so that a periodic purge fell into it. A window is on time with both p99 at most 50 ms, and at most 0.1% failed. No run broke a promise.

| Phase | Result |
|---|---|
| Load, at load averages of 60 to 180 | 44,000 rows/s; 89 CPU µs a row, of which 8.0 on the indexer's thread; 315 bytes of memory a row at the peak |
| Slowest batch; slowest write to another collection | **14.8 s**; 0.23 s |
| Share of 600 s after the load, at load averages of 30 to 150 | **18 of 60 windows; 18% failed**; 5.7 cores; recall 0.975 |
| Share of 600 s after a restart, at load averages up to 280 | **6 of 60 windows; 23% failed**; 5.6 cores; recall 0.970 |
| Share of 220 s after a restart, at load averages of 24 to 60 | **16 of 22 windows**; none failed; 5.7 cores; recall 0.969; a typical p99 of 22 ms |
| Three restarts after SIGKILL, with no file cached | 53, 39 and 31 s, of which the vector index took 33, 32 and 18; 178 to 209 CPU seconds; 279 to 315 bytes read a row |
| Requested purge | 131 s |

**The periodic purge.** In the short share, rewriting the images made none of 11 windows late. Erasing the rows before that read and wrote about 300 MB/s for 40 s, and raised the p99 of writes to between 54 and 62 ms in four windows.
The scheduler limits CPU time, not the disk. In the first share, the on-time windows lay between its seconds 220 and 440, when the machine was quietest; the purge ran for nearly all of that time.
In the second, most writes were refused for 130 s from the start of the purge, with a p99 of up to 4.8 s. The machine's load rose at the same time and the disk was not traced, so the cause is open; the erasure is the suspect.
Pacing it by bytes is the next step. The same load without the change was not run.

**The slowest batch** did not improve when waiting batches were put in order. The mean is 3 s, and the backlog of the index was once seen at 274,000 rows, or 6 s of work. Admission would have to follow the rate of indexing instead of opening and closing.

**The roofline at 200M rows on 32 cores**, if the costs of a row stay as they are:

| | Limit from the CPU | From one thread | From the disk |
|---|---|---|---|
| Restart | 22 to 26 s | About 20 s, at the 0.1 µs a row measured on 3.7M rows | 56 to 63 GB: 2 minutes at the 500 MB/s that the best restart read. 60 s needs 1 GB/s. |
| Load | 9 minutes | 27 minutes, so the indexer's thread is the limit | |
| Purge | | 9 minutes, against a timeout of 10 for a requested one | |

## Sizing from a sample

`tidegate size` runs the real store and engine, so it follows their changes. A table of corpora could not cover a user's attributes or difficulty.

Its first version measured the vector index right after the load, and gave 357 and 296 bytes a row for one sample, from the free blocks described above. It now reloads the index first.
It also proposed layouts that the planner would refuse, because that still reserves 850 bytes for such a row. It now applies the planner's estimate.
We did not fit the growth exponent to the sample: below 300,000 rows the index fits the CPU's caches, so that fit would be unstable.

## Not done

- A cached table still sends its searches to the bulk threads above an effort of 4.3 at 768 dimensions.
- The calibrator reads through the mapping, and took half a core throughout.
- Large cold `get` requests started up to 600 threads for a few seconds.

## All figures

`fio` reached 102,000 random reads/s, 66,000 random writes/s, or 265 MB/s of synchronized writes. The host took up to a third of the CPU time.

A replica of 6.25M × 768:

| | Target | float16 with 1 KB of text | float32 |
|---|---|---|---|
| Memory alarm in 4.3 GiB | None | **It stopped the load at 5.9M rows.** The later figures had 5 GiB, or 6 for writes. | None in the load, but **at times under searches** |
| Memory for each added row | 450 bytes, and 500 in training | **505**, plus 0.1 GB after a restart and up to 1.1 GB under load | Not separated. In all, **561**, and 583 at the peak of the load. |
| Load, with 28 KB of disk reads a row | | 6,200 rows/s, on 3.0 cores | 5,500 rows/s, on 2.6 cores |
| Writes/s at a p99 of 50 ms | 30,000 | **15,000 in one window of two.** At most 22,700 were accepted. | Not run |
| Disk reads a search, without own rows; recall@10 | 25; 0.95 | 22.1; 0.985 | 22.6; 0.988 |
| Searches/s at a p99 of 50 ms | The disk allows 4,600 | 2,400, the highest rate tried, at 34 ms and 1.6 ms of CPU each | 2,400 in one window of two. At most 3,350 were answered. |
| Restart after SIGKILL, with no file cached | | 8.3 s, reading 450 bytes a row | Not run |
| Purge after 1M writes | | 32 s | Not run |

| Rows of 16 dimensions | Target at 200M | 2M | 20M, beside another load | 50M, on 10 cores of a quieter machine |
|---|---|---|---|---|
| Load: rows/s; CPU µs a row | | 82,000; 39 | 36,000; 69 | 61,000; 77 |
| Slowest batch of the load, with 32 in flight | 1 s | **2.5 s** | **11.8 s** | **15.0 s** |
| Slowest single write to another collection meanwhile | 1 s | Not measured | **1.3 s** | 0.97 s |
| A replica share | Passes for 600 s | Passed 10 s, on 2.7 cores | **Failed** 30 s, on 3.8 cores | **32 of 60 windows** were on time, on 6.1 cores |
| Memory; files, in bytes a row | | 384; 379 | 318; 378 | 323; 316 |
| Restart after SIGKILL, with no file cached | 60 s | 2.8 s | 27 s | **70 s** |
| Purge | 1 hour | 2 s | 43 s | 128 s |

At 50M rows, 2.6% of the searches failed. The median window had a p99 of 35 ms for searches and 37 ms for writes, and the recall@10 of 5,844 samples was 0.973.
200M rows were not run: the load alone would take an hour here.

The index alone:

| Rows of 768 dimensions | Load, CPU µs a row | Bytes a row | Entries a search | Search µs | Insert µs | Cores a share |
|---|--:|--:|--:|--:|--:|--:|
| 300,000 | 151 | 284 | 10,200 | 197 | 20 | 2.9 |
| 2.2M | 183 | 275 | 14,600 | 305 | 40 | 4.7 |
| 31.7M | 291 | 278; 296 resident at the peak | 20,900 | 537 | 74 | **8.4** |

The target is 8 cores at 200M rows. That load would take about 17 CPU hours here, and was not run; extrapolated, a share takes 12 cores.
At 31.7M rows, 3.6% of the searches had a recall under 0.5. A mean of 0.97 took 736 µs.
