# A cold search waits for the disk on its worker

This supersedes the disk threads of [cold-reads.md](cold-reads.md).

## Problem

At 200M × 768 nearly every search reads its rows from the disk, which doubled its CPU time. The proposal was one asynchronous batch at the end of a search,
for the cost of a cached search plus 70 µs.

All runs had one replica with 1M text-like float16 rows and 1 KB of text, in a memory cgroup of 1,150 to 1,250 MiB, which left the page cache 5% to 10% of the records.
The disk was a virtual one with a single queue. The machine's other cores had load averages of 35 to 100, and equal runs differed by up to 1.6 times, so compare only figures of one row or table.

## Where the time goes

A profile of the workers at 1,500 searches/s, with 25 reads in 3 batches a search:

| µs a search | Cached | Cold |
|---|--:|--:|
| User code | 804 | 762 |
| Kernel | 33 | 326 |
| Of that, context switches and wake-ups | 10 | 60 |
| Of that, the virtual disk's notification and the lock of its queue | 3 | 38 |
| Of that, pinning the buffers | 0 | 11 |

The rest of the kernel's time is flat: the page cache's tree, ext4's extents, and the block layer. In quieter runs the user code took 430 µs cached and 610 cold, and the kernel 20 and 290.
**So a read costs about 12 µs, waits included, and the index is the larger part.**

## Options

A loop in C read 14 random pages past the page cache, and 1 MB of memory between two batches. Three runs each:

| Method | CPU µs for the 14 reads |
|---|---|
| One batch, and one wait | 90; 83; 84 |
| **One batch, without a wait** | 71; 70; 77 |
| Two batches of 7, and two waits | 114; 114; 114 |
| One batch into a registered buffer | 74; 75; 89 |
| The same, with a registered file | 78; 77; 81 |

| Option | Verdict |
|---|---|
| An asynchronous batch, or overlapping the reads of a job's searches | Not built. It saves 13 µs of the limit above, and needs a search that can be resumed. A second batch costs more than twice that, so the number of batches matters more. |
| A rough version in the server, which submitted reads and took its bytes from a full cache | No result. Without waits the reads in flight were unbounded, and the kernel's helper threads then took 280 to 450 µs a search. |
| Registered buffers and files | Not built. They save about 0.5 µs a read, and count against `RLIMIT_MEMLOCK`, so they need a fallback. |
| No read fills the page cache | 992, 982 and 983 µs a search, against 990 and 993. Dropped: frequently used rows would never be cached. |
| Announcing the attributes of all candidates with their vectors | Built and removed. A record that fits its vector's pages is one read already, as with float16 and 1 KB of text. Other attributes have a record of their own, so this would trade a wait for four more reads. |
| **One pool, in which a spare worker replaces one that waits** | Chosen |
| **Sampled `mincore`** | Chosen |
| **Batches for the calibrator** | Chosen |

## Design

- The workers may wait for the disk. One is active for each core, and a wait lets a spare one run. So a cold search stays in the job of its frame. It had left as a future of its own, with a hand-off each way,
  and a worker restarted it at its first uncached row. The fair queue and the early refusal now cover cold searches too.
- A flow's cost includes its disk waits. A cold flow thus goes straight to the workers, and its jobs stay near 4 ms on a slow disk.
  An I/O thread does not count the reads that it passes on as cold, because they would halve the mean and keep the flow there.
- While the page cache holds under an eighth of the files, a read tests only one page in 16 after two misses in a row. A read of cached rows still tests all of them.
- While the files exceed the page cache, the calibrator reads as a request does. Its page faults had evicted the pages of searches.

The price of one pool: if the disk stops altogether, its 32 or more threads can all wait, and costly searches of cached rows wait with them. Cheap ones stay on the I/O threads.

## Gain of each change

| Change | Figure | Before | After |
|---|---|---|---|
| One pool. Servers ran at the same time, on 2 cores each, at 800 searches/s. | I/O thread, µs a search | 195; 195; 194 | 124; 126; 126 |
| | With the workers | 1,092; 1,118; 1,097 | 1,036; 1,072; 1,039 |
| | Median latency, ms | 6.2 | 7.7 |
| Sampled tests, in alternating windows of one server | The workers' system time, µs a search | 330; 352 | 302; 291 |
| | Reads a search | 22.6; 24.2 | 25.0; 24.9 |
| The calibrator's batches, likewise | Its CPU, µs a search, at equal pages read | 160; 137 | 106; 172 |
| | Its system time | 79; 89 | 46; 80 |

The median rises because a job's searches wait in sequence. The last two gains are near the noise.

## A load with rows on disk

3M such rows were loaded into 2,600 MiB on 7 cores, and stopped at 2.1M. The rate fell from 27,000 rows/s to between 8,000 and 13,000 once the records exceeded the cache, on 2.5 cores.
No thread read rows one at a time: each had under 100 major faults a second. The disk was the limit, at 60,000 to 70,000 pages/s:

| Threads | Pages read for each loaded row |
|---|--:|
| Placing, and training by areas: one read for the projection, one for the means, and those of draining | 3 to 6 |
| The calibrator | 1.1 to 1.9 |

So 75,000 rows/s need a disk with about 450,000 reads/s. Fewer reads need a change to the training, such as keeping an area's vectors between its passes.
That load also [doubled the memory of the vector index](../../bugs/disk-bound-load-doubles-index-memory.md).

## A load of generated records

2M rows loaded at 33,000 rows/s on 8 cores that the load generator shared, on 183 CPU µs a row. An earlier figure of 16,000 did not recur. Computing the vectors again took about 39 µs a row
in the index pool, and 15 in the calibrator. A batch now computes four at a time, which should save a third of that; its gain in a load was not measured.
The indexer's own thread took 6 µs a row, and the apply thread 4.5, so neither alone excludes 75,000 rows/s.
