# Checkpoints, and vectors on disk

Status: superseded in part by [record-files.md](record-files.md) and [cold-reads.md](cold-reads.md)

## Problem

The log can be truncated only behind durable rows. Twelve replicas may share one disk, so a checkpoint
must cost in proportion to the writes and must not delay the log's `fsync`. At 768 dimensions, 2M rows
(6 GB) must be served from 4 GiB.

## Incremental checkpoints

| Option | Why not |
|---|---|
| A full copy whenever the log has grown by the size of the rows | Proportional too, but it writes 1.1 GB in one burst, keeps a snapshot for all that time, and leaves millions of writes to replay. |
| A base file and deltas with tombstones | Loading must follow the order of the files, and compaction must track which tombstones still matter. |
| Unordered segments, and a manifest with one live bit for each stored row | Chosen. |

The first two were not built. With the live bits, every block's slots are known before any file is
read, so segments load in parallel into dense slots, and any segment can be compacted alone. Compaction
copies from memory and reads no file.

Measured with `store_bench`, 20M writes over 3M × 64, three runs: 1.09 to 1.10 bytes written for each
byte of commands, 585 to 599 bytes a row on disk, and a restart in 1.1 to 2.0 s on 4 cores.

The first restart took 3.2 to 4.4 s, with the profile in page-cache allocation. Evicting pages behind
the reader gave 1.1 and 1.6 s against 3.2 and 1.7 s in alternating runs, which proves little. It stays
because those pages are never read again.

## Pacing was a wrong guess

The first version spread each checkpoint over a fifth of the interval, and synchronized every 1 MiB.
Write p99 in ms, for 3 replicas and the load generator on one 4-core machine, 300,000 rows, 30,000
writes/s for 30 s, in alternating order:

| Variant | First series | Second series |
|---|---|---|
| Paced, synchronized every 1 MiB | 51, 21, 67 | 69, 153, 49 |
| Unpaced, synchronized every 1 MiB | 22, 21, 34 | 50, 51, 56 |
| Unpaced, synchronized once a file | 23, 36, 64 | 142, 207, 69 |

The machine was short of CPU and the runs are noisy, but frequent synchronization won all six pairs,
and pacing won one. The likely reason is that an `fsync` waits for at most 1 MiB either way, so pacing
only lengthens the time during which that happens and the snapshot holds slots. Pacing was removed;
commit 16d0481 still has it.

## Vectors on disk

| Option | Why not |
|---|---|
| A writable mapping, addressed by slot | Random 3 KB writes, a page fault inside apply, a third copy on disk, and `SIGBUS` on a full disk. Not built. |
| Read vectors from the checkpoint's segments | Chosen above 256 dimensions. It adds no write. |

A new vector is on the heap until a checkpoint has written it; the writer then swaps the slot's
pointer, and frees the heap copy after the snapshots that could hold it. Compaction verifies such a
segment first, because it would otherwise give damaged bytes a valid checksum. If unsaved vectors pass
128 MiB while a checkpoint runs, the writer sleeps in proportion; that limit was not measured alone.

2M × 768 on a machine with one core and 4 GiB: the rows loaded in 439 s, and 100 searches/s with 200
writes/s passed with a p99 of 29 ms and recall 0.998. The process held 614 bytes a row of anonymous
memory, and about 500 after a restart. Recall calibration used 35% of the CPU during that load,
because it scanned every vector; it has been limited since.

A page fault reads one page at a time. `MADV_WILLNEED` reads concurrently, but is a system call for
each vector. So each thread tests one vector in 64 with `mincore`, and requests pages only after a
miss, in growing ranges if the addresses ascend. On the same machine:

| | With read-ahead | Without (one run) |
|---|---|---|
| Restart until ready, s | 107, 124, 130 | 323 |
| Search p50, ms | 4.0, 4.7 | 6.4 |
| Search p99, ms | 14.3, 17.5 | 16.4 |
| Exact search, s | 13, 32, 39 | 83 |

In the first of those restarts, the indexes took 96 of the 107 s.

## Solved later

Mapped vectors were verified at start, in a transfer and before compaction, but not on each read. Each read now verifies a CRC-32.
From cluster version 4, long vectors are in [record files](record-files.md) instead of the segments.
