# What the last fixes of 0.4.0 cost

Three replicas with 3M × 64 rows carried one share each for 40 s, on an idle 32-core AMD EPYC. The release candidate (c8fc81fa) alternated three times with the fixed build (c2eb9c0c).
Every run passed, with no failed request. The later fixes of pipelined writes and of a coordinator's memory were not timed.

```sh
benchmarks/peers/replica_share.sh target/release/tidegate --seed 5113 --warmup 10 --duration 40
```

| Build | Cores a replica | Recall@10 | Search p99, ms | Write p99, ms | Bulk load, s |
|---|---|---|---|---|---|
| Candidate | 1.94, 2.06, 2.44 | 0.971, 0.973, 0.973 | 11, 12, 17 | 20, 20, 23 | 28, 27, 29 |
| Fixed | 2.12, 2.48, 2.48 | 0.971, 0.974, 0.976 | 12, 17, 18 | 20, 22, 24 | 26, 28, 28 |

The fixed build took more CPU in each pair, by 2% to 20%. The ranges overlap, and both builds became slower during the series.

This workload has no shards and few selective filters, where the costs are larger:

- Searches with rare or changing filters, and the later rounds of grouped ones, ask every shard. Their throughput was not measured.
- In one run of a tester (a model) on a busy machine, three conditions with about 480 matches among 2M rows took 9.0 ms of CPU a search, against 1.3 ms before and 5.8 ms in 0.3.0.
  The likely cause is the test for few matches.
- Two clients that each repeat a batch of 103 MB on a coordinator of 2 GiB complete 13 batches in 25 s, against 22 before.

## The fixes after 07addaee

The same command with seed 7207 alternated 07addaee with 0bae6e74. Every run passed, with no failed request. The later fixes of damaged records, recoveries and BM25 were not timed.

| Build | Cores a replica | Recall@10 | Search p99, ms | Write p99, ms | Bulk load, s |
|---|---|---|---|---|---|
| 07addaee | 2.18, 2.19, 2.07 | 0.974, 0.973, 0.971 | 13, 14, 12 | 20, 21, 20 | 28, 27, 26 |
| 0bae6e74 | 2.20, 1.99, 2.07 | 0.974, 0.973, 0.971 | 13, 11, 12 | 21, 20, 21 | 27, 26, 27 |

The difference is within the noise. This workload has no records, text, import or backup, whose costs are described in the bugs' entries but were not measured.

## The fixes after 472b1dc7

The same command with seed 1 alternated 472b1dc7 with 876a7748. Every run exited with 0. Only the total CPU time and the last three seconds of each report were kept, and those had no failed request.

| Build | CPU of the whole run, with the bulk load and the clients, s | Highest search p99 of those seconds, ms | Recall@10 in those seconds |
|---|---|---|---|
| 472b1dc7 | 1,014, 982, 937 | 20, 15, 12 | 0.964 to 0.981 |
| 876a7748 | 1,034, 942, 898 | 92, 19, 17 | 0.967 to 0.986 |

The CPU time is within the noise. In the run with 92 ms, the machine's virtual CPUs waited 124 s for the host, and the load generator was late too.
The workload has no long strings, text, counts or rlimit. For those, see the entries of [result files](../../bugs/result-files-serialize-writes.md), [BM25](../../bugs/bm25-counts-deleted-rows.md) and [ties](../../bugs/hybrid-double-tie-omits-best-row.md).
On a busy machine, a tester (a model) saw about 25% fewer large writes and scans under an rlimit, in one pair of runs. Another saw imports of 8.4 to 10.4 s against 5.7 to 10.0 s.

## The fixes after 4104d282

The same command with seed 8311 alternated 4104d282 with 9cb9a213. Every run passed, with no failed request.

| Build | Cores a replica | Recall@10 | Search p99, ms | Write p99, ms |
|---|---|---|---|---|
| 4104d282 | 2.57, 2.17, 2.12 | 0.975, 0.974, 0.968 | 19, 12, 12 | 24, 20, 20 |
| 9cb9a213 | 2.21, 2.22, 2.31 | 0.973, 0.974, 0.973 | 13, 13, 15 | 21, 21, 22 |

The medians differ by 2%, which is within the noise. The workload has no shards, records or writes without a `request_id`. For those, see the entries of
[queries outside all topics](../../bugs/older-own-rows-can-be-missed.md), [damaged rows](../../bugs/row-damaged-on-all-replicas-blocks-log.md) and [delayed writes](../../bugs/bulk-write-passes-short-partition.md).
