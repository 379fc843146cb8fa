# The time that a restart takes

Status: superseded in part by [index-images.md](../indexes/index-images.md) and [record-files.md](record-files.md)

## Problem

A replica with 3M × 64 rows on 4 cores must serve within 5 s of a restart with a short backlog. Two VMs took 4.6 and 6.6 s.

All runs here are on one machine whose other cores were busy. One of three replicas is killed under 16,000 writes/s and
2,000 searches/s, and starts again 2 s later on 4 cores of its own. The time runs until `/readyz` and a strong search succeed.

## Where the time went

One profiled start, read in steps of 0.2 s:

| Seconds | Step | Busy cores |
|---|---|---|
| 0 to 0.55 | Loading 940 MB of row checkpoint, and the id index | 1.6 |
| 0.55 to 1.0 | Matching the index file's rows to slots; log replay and rejoin run beside it | 2.8 |
| 1.0 to 1.4 | Page faults on the two serial threads that add lists and hashes | 1.6 to 3 |
| 1.4 to 2.7 | Encoding the lists again, with up to two entries a row | 3.1 |
| 2.7 to 3.0 | Inserting the 97,000 rows written since the index was saved | 3.3 |
| 3.0 to 3.6 | Building the attribute index, which had waited for all of the above | 3.6 |

**The roofline.** A start takes 8 to 13 s of CPU time, depending on the neighbors, so 4 cores need 2 to 3.3 s. The kernel's
zeroing of new pages is 15% of it. Rejoin is not on the critical path. Replay is only if the index file is newer than the row checkpoint.

## Attempts

1. **Build the attribute index during the restore**, instead of one batch before it and the rest after. Kept.
2. **Size the location array once.** The first list spans all slots in ascending order, so the array grew by an
   eighth again and again. Kept: the serial page faults fell from 0.5 s to about 0.2 s, in one profile each.
3. **Load the row checkpoint with two threads a core**, because they seemed to wait for the disk. The node
   listened after a mean of 1.24 s instead of 1.27, in six runs each. Removed.
4. **Save an outdated index sooner.** A busy index waited 50 times the duration of its last save. A save that takes
   1 s on a loaded VM then leaves 800,000 rows to insert, about 2 s of work. We suspect this of the 6.6 s, but did not
   observe it. From 400,000 unsaved changes, the wait is now 10 times the duration. Kept. It barely acts in the runs below, whose
   files were at most 20 s old. Saving may now take a tenth of one thread instead of a fiftieth; that cost was not measured.

Seconds until the replica serves, alternating. The later versions also have other changes of the same half hour.

| Attempts | Before | After |
|---|---|---|
| 1, 3 and 4 | 4.71, 5.94 | 4.57, 4.27 |
| 1 to 4 | 5.12, 5.10 | 4.66, 4.32 |
| 1 to 4, as merged | 4.48, 4.13, 3.85, 3.37, 2.97, 4.24 | 3.61, 2.74, 3.95, 3.56, 3.88, 3.52 |

The mean fell from 4.4 to 3.9 s and the worst run from 5.9 to 4.7, but three of the ten pairs went the other way.

## On the VMs

That version took 3.0, 4.3, 5.7 and 5.4 s on four of twelve VMs under load. A profile of the last showed 30% of the CPU idle:

| Seconds | Step | Idle |
|---|---|---|
| 0 to 0.7 | Loading the rows | 30% to 60% |
| 0.7 to 1.0 | Filling the id index, on one thread | 68% |
| 1.0 to 2.1 | Reading the log's files and replaying them. The restore waited, because the index file was newer than the row checkpoint. | 20% to 66% |
| 2.1 to 2.8 | Matching the index file's rows, stalled on the rows' versions and ids | 20% |
| 2.8 to 4.7 | Encoding the lists | 13% |
| 4.7 to 5.4 | Inserting the newer rows | 5% to 29% |

These VMs drop idle page cache within a minute and return free memory to their host. So the log's 780 MB came from the disk,
and zeroing new pages took a sixth of the CPU time.

5. **Fill the id index while the segments load.** Each thread adds its blocks under one lock. That also removed the list of all keys.
6. **Prefetch in three stages** when matching rows: bucket, version, id. That step fell from about 0.7 to 0.25 s, in one profile each.
7. **Do not wait for the log.** A partitioned index of a million rows or more is restored against the row checkpoint at once. It
   loses the rows of at most one checkpoint interval, which cost up to 0.7 s to insert again, and saves 1.1 s. A small index or a graph still waits.
   Reading the log beside the rows was rejected on paper: both wait for the same disk.

With all three, which were not timed apart, starts took 3.5, 3.5 and 3.7 s, the first two on the VMs that had taken 5.7 and 5.4.
One more took 5.6 s under the profiler and on a loop device. Its page faults filled three quarters of the CPU during the first second, twice the earlier share.

## What remains

The start is now bound by CPU, and encoding the lists is its largest part. Saving the codes would remove that step, at the price of
a file several times as large, written every 10 to 20 s. It was not built.
