# Where the time goes after the bulk build and the fair queue

Release 0.4.0 (019f68bd) and ecb54c16 ran alternately, three times each. One replica had 8 cores and the load generator others, with 3M rows of seed 91. The measurement of 12,500 searches/s and
30,000 writes/s began 15 s after the load and lasted 30 s. Both workloads ran at once, on separate cores and one disk. **The host withheld 220 to 470 CPU seconds from the runs marked \*,** and under 3 from the others. No run broke a promise.

| | 0.4.0 | ecb54c16 | Limit |
|---|---|---|---|
| **Text:** load, rows/s | 11,061\*; 16,948\*; 22,480 | 26,629\*; 43,890; 41,786 | 125,000, on the checkpoint thread |
| Load, CPU µs a row | 335\*; 256\*; 222 | 170\*; 128; 132 | 17 |
| Searches answered a second | 1,216\*; 8,428\*; 6,525 | 2,548\*; 11,575; 6,643 | 12,500 |
| Of those, on time | 83\*; 2,966\*; 2,340 | 1,654\*; 9,521; 4,803 | |
| Search p50, ms | 444\*; 90\*; 74 | 28\*; 17; 25 | |
| Search p99, ms | 1,720\*; 762\*; 725 | 864\*; 391; 375 | |
| Write p99, ms | 1,655\*; 393\*; 242 | 1,565\*; 132; 253 | |
| Cores | 4.2\*; 6.5\*; 6.9 | 5.9\*; 7.3; 7.9 | 1.2 |
| **Reference:** load, rows/s | 51,287\*; 60,707\*; 140,413 | 170,049\*; 212,298; 229,304 | |
| Load, CPU µs a row | 61\*; 60\*; 41 | 30\*; 27; 25 | 2 for the index |
| Cores | 3.81\*; 4.39\*; 2.34 | 4.31\*; 2.51; 2.48 | 0.7 |
| Search p99, ms | 983\*; 1,278\*; 20 | 1,122\*; 19; 19 | |

The limits are those of [0.4.0's breakdown](time-breakdown-0.4.md), for one replica. No text run passed. The reference workload passed in the three unmarked runs.

## The text workload by thread

Cores that ran, and in brackets the threads that waited for a core, in the unmarked runs. Threads that exited are omitted.

| Threads | 0.4.0 | ecb54c16, 11,575 searches/s | ecb54c16, 6,643 searches/s |
|---|---|---|---|
| `read` | 2.02 (3.00) | 4.91 (1.96) | 4.81 (2.78) |
| `io` | 1.82 (2.10) | 0.54 (0.60) | 0.55 (0.86) |
| `indexer`, `index-tail`, `index-pool` | 0.81 (0.38) | 0.70 (1.75) | 0.78 (2.78) |
| `index-calibrate` | 0.24 (0.16) | 0.29 (0.04) | 0.40 (0.12) |
| `log`, `log-writer`, `log-apply`, `checkpoint` | 0.61 (0.59) | 0.52 (0.47) | 0.57 (0.53) |
| Not used by the server | 1.1 | 0.7 | 0.1 |

- **The cores are now full, and searches take two thirds of them.** A search cost the workers 424 µs in one run and 724 in the other, against a limit of 60. So each search must do less.
- **The slower run is not explained.** Its calibrator ran at the full rate and its recall was 0.989, so its model was probably still imprecise: the faster load leaves less time for samples. A full tail would also cost that much. Neither was traced.
- **The slowest requests** are refused and retried, after 20 to 100 ms each time.
- **The reference workload took 6% to 7% more cores,** against one undisturbed run of 0.4.0. Of the 0.15 cores, 0.14 are on `io` and `read`. That fits the [3% to 9% more search time](../indexes/bulk-build.md) of an index
  that was loaded by areas. The fair queue by itself [changed nothing](../serving/why-requests-wait.md#gain).
