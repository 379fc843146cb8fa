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
