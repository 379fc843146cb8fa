# What the correctness fixes of 0.2.0 cost

The fixes for versions, deletes, restores, recall and outages add work to every search and write. They were timed before any
speed work, so that its gains would not hide their cost. All runs are on a 32-core Zen 5 VM that ran nothing else, with 3M × 64 rows
and the load generator of 1b37842.

## Together

Three replicas at one share each for 30 s, alternating three times. Every run passed, with no failed request.

| Commit | Cores a replica | Bytes a row | Lowest recall of a window |
|---|---|---|---|
| 1b37842 | 2.64, 2.48, 2.44 | 521 to 522 | 0.950 |
| 625910b | 2.38, 2.33, 2.54 | 542 to 543 | 0.958 |

## Step by step

One replica on four cores at one share for 30 s, with four seeds. Four builds ran side by side and changed cores between runs.
Every run passed. Each row includes those above it.

| Through commit | Fixes on the path of a request | Cores | Median | Bytes a row |
|---|---|---|---|---|
| 1b37842 | | 2.23, 2.21, 2.22, 2.12 | 2.22 | 528 |
| a7187c1 | Eight earlier rows in a token; float64 distances | 2.29, 2.22, 2.31, 2.08 | 2.26 | 529 |
| a868880 | Erasure; attribute text; typed comparisons | 2.08, 2.23, 2.23, 2.22 | 2.23 | 530 |
| 04fceae | Version exchange; longer deduplication entries; row checksums | 2.24, 2.23, 2.34, 2.37 | 2.29 | 544 |
| fd1439d | Flush record; preemption of reads | 2.25, 2.33, 2.23, 2.24 | 2.25 | 541 |
| 3192259 | Purge; the stopping rule | 2.28, 2.25, 2.30, 2.28 | 2.28 | 550 |
| 5e6b99b | Deleted counts; staged writes; the request clock | 2.22, 2.25, 2.38, 2.24 | 2.25 | 548 |
| ca2e141 | Checksum comparison; space alarm; decoding each proposal | 2.25, 2.25, 2.23, 2.27 | 2.25 | 551 |

No step's CPU cost exceeds the spread of its runs. In all, the medians differ by 0.03 core and 22 bytes a row.

These runs are too short for three effects. A purge first runs after 15 minutes. The deduplication window takes 125 s to fill.
And a token takes longer than the 10 s of warm-up to reach nine rows.
