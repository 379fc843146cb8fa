# Keeping checkpoints from delaying the log

## Problem

On the text workload, each replica writes 60 MB/s of log and 92 MB/s of records, the latter in 18,000 scattered requests a second. A checkpoint wrote its second's worth at the disk's full speed, in flushed groups of 1 MiB.
On twelve machines, writes alone had a p99 of 154 ms, in bursts. Here a disk that is limited to 200 MiB/s [showed such bursts](paced-purge.md#ordinary-checkpoints).

## Options

A C program flushed 300 KiB every 5 ms, beside 22,500 scattered pages a second. It changed the variant every second, ten times each, because other work shared the disk.

| Group | Spread over 0.75 s | Flush p50; p90; p99, ms |
|---|---|---|
| 1 MiB | No | 1.2; 3.3; 4.5 |
| 1 MiB | Yes | 1.1; 3.3; 4.3 |
| 512 KiB | Yes | 1.1; 2.5; 4.2 |
| 256 KiB | Yes | 1.1; 1.7; 2.3 |

The server, as one replica with 300,000 rows and 30,000 writes/s, one run of 20 s each. A `blkio` cgroup limited it to 200 MiB/s.

| Group | Spread | Write p99; maximum, ms | Slowest flush, ms | Cores of `checkpoint` |
|---|---|---|--:|--:|
| 1 MiB | No | 41; 96 | 68 | 0.34 |
| 1 MiB | Yes | 22; 37 | 13 | 0.33 |
| 256 KiB | Yes | 25; 47 | 29 | 0.38 |

**Each change helps on another kind of disk.** Spreading avoids the stalls of a rate limit, and does nothing without one, which is why it [once lost](checkpoints.md#pacing-was-a-wrong-guess).
Small groups shorten the wait behind one group, for 0.04 cores. We do not know which kind the twelve machines have, so both are kept.
Three runs of the server without the limit had a p99 of 26, 75 and 55 ms in that order of variants. They show only that other work began to use the host's disk after the first.

## Design

The records are due within three quarters of the previous interval, at 64 MiB/s or more. A checkpoint returns to large groups without pauses when it is 100 ms late, when the next one is due,
or when a purge, a repair or a caller waits for it. So the highest rate of a load and of a purge is unchanged.

## Fewer bytes

| Option | Why not |
|---|---|
| Packing records | A row of 2.6 KB takes a page of 4 KiB, so that a cold search reads one page and an overwrite needs no compaction. [Packed segments](record-files.md#where-records-live) write more. |
| Longer intervals, so that more versions expire unsaved | Only a quarter of the writes are skewed. Four times the interval would save an estimated 3%. |

## Result

Three alternating runs of 20 s with another seed, at 200 MiB/s. They include the [shorter linger](../log/write-delays.md). The host took CPU time in the third run before and the second after.

| | Before | After |
|---|---|---|
| Write p99 of each 10 s window, ms | 32, 33; 28, 37; 41, 104 | 22, 23; 40, 26; 24, 24 |
| Cores of `checkpoint` | 0.38; 0.38; 0.37 | 0.39; 0.41; 0.39 |

## The CPU of a write

**It has not fallen: a follower with TLS takes 25 µs a write outside the index, against a limit of 5.** These are µs from one profile of three replicas, before the changes. No function takes over 0.6.

| Thread | Follower | Of those, in the kernel | Leader |
|---|--:|--:|--:|
| `checkpoint` | 8.8 | 5.4 | 9.0 |
| `log-apply` | 6.8 | 0.9 | 6.6 |
| `log` | 4.1 | 1.3 | 5.9 |
| `log-writer` | 3.0 | 2.2 | 3.2 |
| `log-network` | 3.0 | 1.1 | 5.7 |
| `io`, for writes | | | 15 |

| Change | Result |
|---|---|
| Prefetching the rows of records, and checking their UTF-8 once | Kept. It was not timed by itself. With groups of 1 MiB, the thread took 0.33 cores, and 0.37 to 0.38 in other runs without it. |
| Writing 16 KiB at once instead of 64, so that the kernel caches smaller units | Kept. In a C loop, overwriting a page took 11.2 µs instead of 13.2, and a new page 4.0 instead of 2.4. The thread took 0.36 to 0.37 cores in two runs. |
| Freeing a checkpoint's memory in smaller steps, with prefetching | We blamed it for the apply's p99 of 4.4 ms, which stayed the same in two runs. Commit 936cadf7 has it, and it was removed. |
| Decoding a large write's vectors by copying them, into a payload of the final size | Kept, and not timed. Decoding them by component took 2.6 µs a row of a load. |

**A load waits for the index, not for these threads.** One replica on 8 cores loaded 1.2M rows at 35,000 a second. Sampled every 50 ms, requests and log paused for about a third of the time, in stretches of up to 0.7 s, as they do while the index is behind.
The index's threads hardly paused, but used only 2 to 6 cores, and 3.3 on average. The checkpoint thread used 0.35. So polling more often than every 20 ms would gain nothing.
