# Where the time goes

The main job is a bulk load, and then searches beside writes on 12 replicas. **This is not its full size.** No cluster of machines was available, so twelve replicas with 3M × 64 rows
and the load generator shared one virtual machine with 32 Intel Xeon cores at 2.1 GHz, one disk and loopback. Each figure is one run of d8f4b4a5. No run broke a promise.

```sh
python benchmarks/faults/time_breakdown.py --search-rate 75000 --write-rate 30000 --search-factors 0.5 1 2 --duration 20
```

| | Bulk load | 37,500 searches/s | 75,000 searches/s | 150,000 searches/s |
|---|---|---|---|---|
| Result | 59.7 s | No failure | No failure | 26% failed; 110,000 searches/s |
| Cores of all replicas | 25 | 11.3 | 17.9 | 22.0 |
| Limit | 6 s on 32 cores | 2.7 cores | 3.3 cores | 4.7 cores |
| Rows applied: half, 90%, last replica | 58.1, 58.1, 58.1 s | | | |
| Rows indexed: half, 90%, last replica | 59.4, 59.8, 59.8 s | | | |
| Search p50, p99 | | 5, 10 ms | 6, 13 ms | 1,004, 1,221 ms |
| Write p50, p99 | | 12, 93 ms | 14, 22 ms | 1,012, 1,139 ms |
| *Mean threads of a replica that are* | | | | |
| Computing | 2.09 | 0.91 | 1.46 | 1.80 |
| Sending or receiving | 0.01 | 0.02 | 0.03 | 0.03 |
| In file system code | 0.02 | Under 0.01 | Under 0.01 | 0.01 |
| Waiting for a core | 2.08 | 0.21 | 0.57 | 6.33 |
| Waiting for the disk | 0.33 | 0.13 | 0.10 | 0.08 |
| Idle time of the machine | 15% | 51% | 26% | 4% |

The three search rates each had 30,000 writes/s and lasted 20 s. Recall@10 was 0.977 and 0.976 at the first two.

## Method

`perf` sampled each node 49 times a second, and a sample's kernel stack gave its category. The waits come from thread states, read four times a second, which is also the resolution of the finishing times.
The bulk load was sampled until 90% of the replicas had finished. Threads that sleep on a lock, a timer or a socket are not counted.

The limit counts only the cache lines that this index must read, at 3 ns each. A search reads [5,900 lines](../indexes/index-share.md#profile-and-roofline), or 18 µs.
Each replica reads the 1,820 lines of the centroids for each written row, or 5.5 µs. Those figures are from an earlier profile, and were not measured again on this machine.

## What it shows

- **The replicas compute.** Network and file system code take about 2% of their CPU. The load is 10 times its limit, with 42 µs for each row and replica. At 75,000 searches/s they use 5.4 times the limit, and each further search costs about 170 µs.
- **The load has no tail.** All replicas finish within 0.7 s, as expected when [writes wait for the indexes](../../../docs/reference/consistency.md#overload).
- **The slowest requests.** At 150,000 searches/s the machine has no free core, and the generator itself dropped 72% of the failed requests. So that column is the limit of this machine, not of twelve.
  The slow writes at 37,500 came in the first run after the load, and their cause was not traced. Two followers used a quarter more CPU than the others at 75,000, also untraced.

No speed work followed. To get within twice the limit, the CPU for each search and each indexed row must fall; a profile by function is the next step.
