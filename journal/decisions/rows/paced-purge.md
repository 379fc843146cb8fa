# Keeping a purge from delaying the log

## Problem

At 50M rows a purge raised the p99 of writes to 60 ms, and most writes were [once refused for 130 s](../system/real-size.md#50m--16-again) from its start.
A trace of the system calls of release 0.4.0, with 2M × 256 rows, 3 GB of segments and 30,000 writes/s, showed three causes. None was the mean rate, which had been the suspect.

| Cause | Evidence | Change |
|---|---|---|
| The log's writer closed the removed log segments itself | Eight calls of `close` in a row, of 16 to 34 ms each | Another thread closes them. |
| The erasure of a segment ended with one flush of up to 64 MiB | Those took 50 to 117 ms, and the log's flush up to 80 ms beside them | It flushes every 1 MiB, reads without read-ahead, and evicts the pages. |
| Removing a file discards all its blocks at once | With the first two fixed, the remaining slow flushes of the log, of 25 to 56 ms, nearly all ended with a checkpoint's `unlink`. That needs no purge. | Removed row files, index parts and log segments shrink by 4 MiB at a time. |

Beside a loop of flushes, removing 64 MiB at once delayed one by 6 to 9 ms, in steps of 8 MiB by 3 to 6, and in steps of 1 MiB by 1 to 2, for two to three times the total time.

## Results

One node on four or five cores, with compilers on the same ext4 disk, which has `discard` and no journal. The figures are the worst p99 of writes in a 10 s window, in ms, for each run.

| Purge | 0.4.0 | The first two changes, and pacing | All |
|---|---|---|---|
| Requested | 146, 104, 127 | 36, 30 | 25, 34, **291** |
| Its seconds | 7 to 10 | 11 to 13 | 15 to 25 |
| Periodic | 35, in 9 s | 76, in 49 s | 24, in 48 s |

In the run with 291 ms, flushes took over 100 ms from 2 s before the purge, while the node only wrote its log, and 7% of the writes were refused. One run of 0.4.0 on three cores, not in the table,
refused 45% in the same way. Both got `OVERLOADED` because their writes started faster than they committed, so a slow disk alone can refuse writes. The run with 130 s was not repeated.
A periodic purge removes only old log segments, which is why it was mild in 0.4.0 here. The gain of pacing by itself was not isolated.

## Pacing

A periodic purge of 200M rows rewrites 92 GB, which at full speed would compete with checkpoints for minutes. Rows and indexes are each one job, whose rate is its remaining bytes over its remaining time,
and at least 64 MiB/s. The deadline is three quarters of the interval, and replaces the time of the promotion to `ingest`, which is now a third of that. A job that is behind does not sleep.
The last deleted row thus leaves after at most 2.75 intervals and two polls, or 53 minutes, on a disk that sustains the rate. A retry keeps the deadline, down to a quarter of the interval.

- **A fixed rate** would miss the deadline at some size, and `governor` has no rate that follows a deadline.
- **No minimum rate** would make a small purge hold the lock of the index files for 14 minutes.
- **Steps below one segment** would starve the purge, because it gets one step between two consecutive checkpoints.
- **Attribute and text images are not paced.** They hold one snapshot throughout, which keeps expired rows and makes the purge of rows wait.
- **A requested purge and a shutdown** suspend all pacing, because they wait for the same lock. A requested purge now fails after 600 s without progress, not after 600 s.

At 200M rows and 30,000 writes/s an image reaches its growth limit after 37 minutes, just before the purge rewrites it anyway. A rewrite that would not end before the next purge is now left to it.

The cost: nothing is appended to an image while it is rewritten. A crash at the end of 14 minutes leaves an estimated 19M rows to index. Appending beside a rewrite would remove that.

## Ordinary checkpoints

On twelve machines, writes of the text workload were late in bursts of up to 350 ms. On this disk, 0.4.0 flushed its log 15,448 times in 40 s of that workload, in 0.7 ms on average and 21 ms at most.
Checkpoints already flush every 1 MiB, and the p99 of writes was 22 to 30 ms. Only the removal of large files, above, delayed the log.

With the node's writes limited by a `blkio` cgroup, the bursts appear. At 250 MiB/s, 0.4.0 had flushes of up to 342 ms on the text workload, and refused 12% of the writes, on a busy machine.
At 200 MiB/s, this build had a p99 of 54 to 77 ms on the 256-dimensional rows, during the purge and after it. A checkpoint writes at the disk's full speed, which probably exhausts each time slice of the limit.
On a newly loaded node with that limit, the windows of a periodic purge had 112 and 69 ms in 0.4.0, and 35, 56, 32 and 49 ms in this build; one run each, and the second had 223 ms later, when the load generator stalled too.
Whether those machines had such a limit is unknown. Spreading a checkpoint over its interval would help there, but it holds the lock that the purge needs, so that was [built later](checkpoint-pacing.md).
