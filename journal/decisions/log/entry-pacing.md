# The interval between log entries

Status: superseded in part by [write-delays.md](write-delays.md)

## Problem

An entry costs each replica a flush and three to six wake-ups, with cold caches: about 0.6 ms of CPU on a busy VM, whatever its size.
That was a quarter of the cost of 30,000 writes/s, and most of the cost of 240.

## Options

| Option | Verdict |
|---|---|
| Raise the maximum of the rate-based interval from 4 to 8 ms | Rejected on paper. It does nothing below 2,000 writes/s, and nearly halves the rate of 256 callers that wait for their results. |
| Infer such callers from the age of their tokens | Rejected on paper. Threads share sessions, and tokens are optional. |
| Extend to 8 ms while over a sixth of the arrivals fall in the last quarter of the interval | Kept. Independent arrivals put a quarter there, and callers that wait put none. One caller never starts a trial; a few lose under 3% to trials. |
| `O_DIRECT` for the log | Not built. In a C loop a flush of 80 KB took 141 µs of CPU instead of 220, which is 0.01 core at 110 entries/s. Followers that lag would read from the disk. |

The entries of 30,000 writes/s now have about 78 KB, so the threshold for striping doubles with the interval.
Below 2,000 writes/s, followers still learn of each commit at once.

## Results

The extension by itself. Both builds ran at the same time on a busy machine, for 10 s, without searches.

| Load | Cores of the leader; of a follower | Before | Write p50 and p99, ms | Before |
|---|---|---|---|---|
| 3 replicas, 30,000 writes/s | 0.69; 0.45 | 0.81; 0.55 | 13, 22 | 10, 17 |
| 3 replicas, 240 writes/s | 0.22; 0.11 | 0.28; 0.16 | 7.2, 14 | 2.4, 5.6 |
| 1 replica, 240 writes/s | 0.17 | 0.22 | 8.3, 20 | 2.6, 14 |

**The cost** is 3 to 6 ms for the median write. A sequential caller beside several hundred independent writes a second gets one write
for each interval. Callers whose own cycle takes 6 to 8 ms look independent, and lose up to a third of their rate.
