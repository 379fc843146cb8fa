# Measurements that newer runs replaced

After release 0.4.0, [docs/benchmarks.md](../../../docs/benchmarks.md) compared three releases in most tables, and lacked [the newest runs on 12 and 372 machines](time-breakdown-0.4.md).
It now keeps one measurement for each subject. These are the sections that lost rows, as they stood in 0.4.0, with the rows that they were compared with.
Figures are from 0.4.0 unless a release is named, and **bold** marks a missed target. [Earlier measurements](earlier-measurements.md) has the previous such cut.

## One replica share

Three replicas with 3M × 64 rows carry one share each for 200 s, on an otherwise idle 32-core AMD EPYC. The two releases alternate
three times, each with its own load generator. No request failed.

```sh
benchmarks/peers/replica_share.sh target/release/tidegate --seed 9417 --warmup 10 --duration 200
```

| Release | Cores a replica | Windows that passed | Recall@10 | Search p99, ms | Write p99, ms | Bytes a row | Bulk load, s |
|---|---|---|---|---|---|---|---|
| 0.4.0 | 2.34, 2.46, 2.85 | 20, **19** and **18** of 20 | 0.971 to 0.974 | 15 to 22 | 22 to 27 | 607 to 614 | 26 to 30 |
| 0.2.0 | 1.83, 1.86, 2.24 | All | 0.965 to 0.969 | 11 to 14 | 16 to 17 | 576 to 580 | 12 to 14 |

The three late windows had a p99 of 63 to 84 ms. The load generator also stalled for over 100 ms in those two runs, and the cause is unknown.
These runs precede the last fixes, which took [2% to 20% more CPU](../system/correctness-cost-0.4.md) in shorter ones.
Release 0.3.0 took 4.3 to 4.4 cores in separate runs. The cost follows the recall at which calibration settles, by about 0.07 cores for each 0.001.
Release 0.2.0 is cheaper because it misses the promised recall for hard kinds of queries. The journal has [the profile](../indexes/page-walks.md#breakdown-and-roofline).

These variations ran once each, with `THREADS=8`. **Both refused requests in their first 10 to 20 s.**

| Variation | Cores in the last 10 s | Recall@10 | Search p99 | Write p99 |
|---|---|---|---|---|
| `--protocol http --tenants 1000` | 5.8 | 0.989 | 10 ms | 28 ms |
| Half a share, `--rows 1000000 --dimension 768 --data text-like` | 3.4 | 0.983 | 27 ms | **77 ms, with failures** |

## Twelve machines

Twelve 8-core servers in three zones, with four load machines and a round trip of 2 ms or more. Each row is one run, and only the first has client TLS.

```sh
tidegate bench --url $URL --load-only --seed 77
tidegate bench --url $URL --seed 77 --search-rate 150000 --write-rate 30000 \
  --part 0/4 --start-at $TIME --record part0   # likewise on the other load machines
tidegate bench --merge part0 part1 part2 part3 --json
```

| Release | Rows | Searches + writes/s | Windows that passed | Search p99, ms | Write p99, ms |
|---|---|---|---|---|---|
| 0.4.0 | 3M × 64 | 150,000 + 30,000 | **0 of 20** | **100 to 219** | |
| 0.2.0 | 3M × 64 | 10,000 + 100,000 | 2 of 2 | 12 to 14 | 30 to 31 |
| 0.2.0 | 1M × 768 | 150,000 + 30,000 | **2 of 20** | **29 to 59** | **42 to 98** |

No request failed in these runs, but **two more of 0.2.0 at 768 dimensions failed 13% and 16%**. Release 0.4.0 used 37 server cores, at a recall@10 of 0.971.
The hypervisor [stalled its servers and load machines](../serving/twelve-machines.md#result), so that run does not show the p99 of the product.
No run of 200 s at the full load has passed every window.

### Faults

These cases have not been repeated on separate machines with 0.4.0. They ran at 3M × 64, on 0.2.0 under the full load, and on 0.1.0 at 72,000 to 90,000 searches/s unless noted.
The scripts in [benchmarks/faults](../../../docs/internals/testing.md#fault-benchmarks) run them on one machine.

| Release | Fault | Result |
|---|---|---|
| 0.2.0 | The leader is stopped, killed, paused or cut off | 10 of 14 windows passed. The slowest write took 352 ms, and two requests failed. |
| 0.1.0 | Three replicas lag by 2 s | No request failed, and the search p99 was 23 to 26 ms. The busiest healthy replica took 1.1 even shares. |
| 0.1.0 | The same, or a zone down, under the full load on 4-core servers | **17% of the requests failed.** Without a fault, 2.3% did. |
| 0.1.0 | Power loss on five replicas with the leader, and on all twelve | No acknowledged write was lost. |
| 0.1.0 | Twice the full load for 10 s | 167,000 to 221,000 searches/s were on time. Latencies were normal again within 2 s. |

![Search p99 by second while three replicas lag, on release 0.1.0](lagging-replicas.svg)

## Scaling out

3M × 64 rows in 2 shards and 30,000 writes/s, on one-core index nodes without TLS. The target is 1,500 searches/s for each index node.
Each row is one run of [benchmarks/scaling](../../../benchmarks/scaling/README.md). All runs with 18 nodes shared their machines, and preceded the last changes to the search.

| Release | Index nodes | Searches/s | Windows that passed | Search p99 | Write p99 | Failed | Recall@10 |
|---|--:|--:|---|--:|--:|--:|--:|
| 0.4.0 | 18 | 7,200 | 4 of 4 | 35 ms | 28 ms | 0 | 0.975 |
| 0.4.0 | 18 | 7,200 | **9 of 20** | 84 ms | 93 ms | 0.0003% | 0.975 |
| 0.4.0 | 18 | 7,200 | **7 of 20** | 67 ms | 92 ms | 0.012% | 0.975 |
| 0.4.0 | 18 | 9,000 | **3 of 4** | 45 ms | 33 ms | 0 | 0.974 |
| 0.4.0 | 18 | 10,800 | **0 of 3** | 113 ms | 63 ms | 0.28% | 0.975 |
| 0.4.0 | 18 | 18,000 | **0 of 3** | 110 ms | 32 ms | 1.7% | 0.976 |
| 0.2.0 | 18 | 18,000 | 3 of 3 | 38 ms | 36 ms | 0.003% | 0.974 |
| 0.2.0 | 18 | 27,000 | **1 of 3** | 54 ms | 29 ms | 0.054% | 0.979 |
| 0.2.0 | 24 | 40,000 | All | 31 ms | 27 ms | 0 | 0.973 |
| 0.2.0 | 96 | 150,000 | **Not all** | 75 ms | 43 ms | 0.15% of searches | 0.980 |

**Release 0.4.0 passed 400 searches/s a node for 40 s, where 0.2.0 passed 1,000 for 30 s. No run of 200 s passed,** and in those the load machines stalled for up to 160 ms.
In the first 30 s of a new layout, 10,800 searches/s **failed 3.8%** of the requests. At 4,300 searches/s, with one index node and then its zone cut off, no write and 118 searches failed.
The journal has [the bottlenecks](../shards/linear-scaling.md#second-attempt).

![Offered searches against index nodes](searches-against-machines.svg)

## The index against other libraries

The table has the cores that the index alone needs for one replica share at a recall@10 of 0.95. The libraries remove no rows and may batch their searches;
[benchmarks/peers](../../../benchmarks/peers/README.md) has the method. The rows are from different machines.

```sh
python benchmarks/peers/compare.py DATA_DIRECTORY
```

| Release | Data | Tidegate | Faiss, IVF fast scan |
|---|---|---|---|
| 0.4.0 | 140,000 MPNet embeddings of 768 dimensions, on a Xeon | 2.2 to 2.3 | 6.7 to 7.5, measured at another time |
| 0.2.0 | 619,000 MPNet embeddings | 0.81 to 1.02 | 4.5 to 6.4, and 3.3 in an earlier run |
| 0.1.0 | 230,000 MiniLM embeddings of 384 dimensions, on an EPYC | 0.89 to 1.02 | 1.66 to 2.69 |
| 0.1.0 | Synthetic, 3M × 64, on an EPYC | 0.87 to 0.89 | 2.14 to 2.15 |

## Many rows

| Rows of 16 dimensions | Target at 200M | 2M | 20M | 50M, on 12 cores |
|---|---|---|---|---|
| Bulk load, rows/s | | 82,000 | 36,000 | 44,000 |
| Slowest batch of the load | 1 s | **2.5 s** | **11.8 s** | **14.8 s** |
| A replica share | Passes for 600 s | Passed 10 s, on 2.7 cores | **Failed** 30 s, on 3.8 cores | **16 of 22 windows** in 220 s, on 5.7 cores |
| Memory, bytes a row | | 384 | 318 | 315 to 328 |
| Restart after SIGKILL, with no file cached | 60 s | 2.8 s | 27 s | 31, 39 and 53 s |
| Purge | 1 hour | 2 s | 43 s | 131 s |

At 50M rows a periodic purge ran during each share, and the recall@10 was 0.97. No request failed in the run of 220 s. Two runs of 600 s beside much other work
passed **18 and 6 of 60 windows, and 18% and 23% of their requests failed**. The smaller runs precede the parallel load of the index.
