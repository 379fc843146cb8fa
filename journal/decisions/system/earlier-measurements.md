# Measurements of releases 0.1 to 0.3

[docs/benchmarks.md](../../../docs/benchmarks.md) had grown to 7,800 words that mixed the figures of ten commits, so a reader could not tell which
were current. It now has the figures of the current release, and older ones only where nothing newer exists. This entry keeps the others with
their commands. Repeating them all was not an option: several need twelve machines or an idle host for hours.

Unless noted, the machines were AMD EPYC virtual machines on shared hosts, where identical runs can differ by a factor of two or more. A *replica share* is
12,500 searches/s and 30,000 writes/s. Searches of these releases took less CPU than those of 0.4.0.

## The reference workload on one machine

Measured for release 0.1.0.

3M × 64 rows on 32 cores, shared with the load generator. One run each; latencies are those of the
worst 10 s window. No run broke a promise. Three replicas on an idle machine are under
[one replica share](../../../docs/benchmarks.md#one-replica-share).

| Replicas | Searches + writes/s | Seconds | Passed | Search p99 | Write p99 | Recall@10 | Cores a replica | Bytes a row |
|---|---|---|---|---|---|---|---|---|
| 3, on 10 cores of a busy machine | 37,500 + 30,000 | 200 | no: 22% failed | 1,004 ms | 975 ms | 0.970 | 2.46 | 637 |
| 12 | 50,000 + 10,000 | 20 | yes | 12 ms | 21 ms | 0.965 | 1.17 | 630 |
| 12 | 75,000 + 15,000 | 20 | no: 11% dropped | 1,098 ms | 1,090 ms | 0.967 | 2.03 | 634 |

Two more runs of 30 s on those 10 cores failed likewise.

```sh
tidegate cluster up --replicas 3 --data-dir data &
tidegate bench --cluster-file data/cluster.json --search-rate 37500 --write-rate 30000 --duration 40 --json
```

## The reference workload on twelve machines

Measured for release 0.1.0.

Twelve 4-core VMs in three zones with TLS and a mean round trip of about 3 ms, and four load machines. A user-space
overlay network uses part of the cores, at a higher priority than the servers, and carries about 50 MiB/s on one connection.
CPU steal is up to 0.8 cores a replica; the set excludes four VMs that had more or were slow. One run each, at commit 66cae89 with paced failover unless noted; latencies are those of the worst window.

```sh
tidegate bench --url $URL --load-only --seed 77
tidegate bench --url $URL --seed 77 --search-rate 150000 --write-rate 30000 --threads 3 --linger-us 700 \
  --part 0/4 --start-at $TIME --record part0   # likewise on the other load machines
tidegate bench --merge part0 part1 part2 part3 --json > report.json
python benchmarks/faults/plot.py load latency.svg report*.json
```

| Rows | Searches + writes/s | Seconds | Passed | Search p99 | Write p99 | Failed | Recall@10 |
|---|---|---|---|---|---|---|---|
| 3M × 64 | 40,000 + 8,000 | 10 | yes | 22 ms | 29 ms | 0 | 0.959 |
| 3M × 64 | 120,000 + 24,000 | 10 | yes, narrowly | 40 ms | 50 ms | 0 | 0.961 |
| 3M × 64 | 150,000 + 30,000 | 200 | no | 124 ms | 170 ms | 2.3% | 0.961 |
| 3M × 64, three replicas lagging 2 s | 150,000 + 30,000 | 10 | no | 110 ms | 145 ms | 17% | 0.958 |
| 3M × 64, a zone down | 150,000 + 30,000 | 10 | no | 98 ms | 93 ms | 17% | 0.964 |

![Search and write latency against the offered load](latency-against-load.svg)

No run broke a promise, and every failure was `OVERLOADED`. Only the runs at 150,000 set `--linger-us`. An earlier build failed at
120,000 with a write p99 of 276 ms while its leader's host was busy. No run of 200 s has passed on these machines.
At the full load a replica uses 2.0 to 2.4 cores; over 200 s its memory grows by 2% to 8%, to about 1,750 MiB, and its log stays at
512 MiB.

## Writes and failover on twelve machines

Measured for release 0.2.0.

Twelve 8-core VMs in three zones, without client TLS, at a round trip of 3 ms or more. Traffic passes through a user-space overlay network that uses
part of their cores, and their speeds vary. No run broke a promise. Latencies are the range of the 10 s windows of one run.

| Rows | Searches + writes/s | Seconds | Windows that passed | Search p99 | Write p99 |
|---|---|---|---|---|---|
| 3M × 64 | 10,000 + 100,000 | 20 | 2 of 2 | 12–14 ms | 30–31 ms |
| 3M × 64 | 10,000 + 150,000 | 10 | 0 of 1 | 16 ms | 54 ms |
| 3M × 64 | 10,000 + 200,000 | 10 | 1 of 1 | 20 ms | 46 ms |
| 1M × 768 | 150,000 + 30,000 | 200 | 2 of 20 | 29–59 ms | 42–98 ms |
| 1M × 768, 40 MB/s between any two replicas | 30,000 + 30,000 | 50 | 3 of 5 | 12–19 ms | 39–99 ms |

No request failed in these runs. Two later runs of 200 s at 768 dimensions failed 13% and 16% of their requests. Commit 422d545
removed the suspected cause, and ran for only 30 s. At a smaller load, 8,000 searches/s and 10,000 writes/s on three replicas with 120,000 × 768 rows,
release 0.3.0 [failed no request in 200 s](admitted-limits-0.3.md).

Loading and indexing ran at 214,000 to 237,000 rows/s of 64 dimensions, and 23,000 to 32,000 of 768.

At commit 422d545, the following faults hit the leader at 3M × 64, 150,000 searches/s and 30,000 writes/s. A write is late after 50 ms.

| The leader | Runs | Late writes | Windows that passed |
|---|---|---|---|
| Gets SIGTERM | 1 | 970 | 1 |
| Gets SIGKILL | 7 | 1,800 to 3,000, and once 11,100 | 5 |
| Is paused, alone or with its zone | 4 | 2,400 to 7,300 | 2 |
| Is cut off from its peers, alone or with its zone | 2 | 2,500 to 2,800 | 2 |

The slowest write took 352 ms, and two requests failed.

A leader was replaced after 2.9 s of 25% packet loss, 0.1 s of a 200 ms delay, and 1.2 to 1.5 s on 0.7 cores. Twenty minutes without faults had no election.

## Faults on twelve machines

Measured for release 0.1.0, and 0.2.0 for the overload over HTTP.

The same machines and 3M × 64 rows, at 80,000 searches/s and 16,000 writes/s unless noted. Plain HTTP fails at
40,000 searches/s on this network, so it runs at 24,000. No run broke a promise or lost an acknowledged write.
The scripts in `benchmarks/faults` run these cases on one machine.

| Three replicas lag 2 s | Client | Search p99 | Failed | Longest sampled wait queue | Busiest healthy replica, in even shares |
|---|---|---|---|---|---|
| By log delivery | Rust | 26 ms | 0 | 1 | 1.10 |
| By indexing | Rust | 23 ms | 0 | 1 | 1.08 |
| By log delivery | Round-robin HTTP | 19 ms | 0 | 3 | 1.00 |
| By indexing | Round-robin HTTP | 16 ms | 0 | 1 | 1.00 |

The remaining cases ran on another set of such VMs, where a slightly earlier build passed 140,000 + 28,000 for 20 s, at 72,000 to 90,000 searches/s with a
fifth of that in writes.

Power loss on five replicas with the leader, and twice on all twelve, lost no acknowledged write in either of two runs. In the
second, `tidegate check record` ran beside `bench` and found no violation in 113,923 operations.

| A replica on 4 cores returns to | Serving after | The others' search p99 |
|---|---|---|
| A backlog of 2 s (three VMs) | 3.5 to 3.7 s; 5.6 s in one more run under a profiler | 24 to 46 ms |
| 20M writes, by a copy of all rows (the first set of VMs, an earlier build) | 32 s | 38 ms |
| An empty disk (likewise) | 43 s | 31 ms |
| 15M writes, by log replay | 51 s | Not measured |
| 20M writes, by log replay, with three replicas on 8 cores of one machine at 15,000 searches/s | 45 s | 43 ms |

The last row predates commit dda7ff4, which made such a replay [1.7 times slower](../indexes/index-share.md#catch-up). It is from:

```sh
python benchmarks/faults/catch_up.py --replicas 3 --search-rate 15000 --write-rate 14400 --cases replay \
  --backlog-write-rate 130000 --return-duration 50
```

Log replay takes time in proportion to the backlog, about 300 bytes a write at 64 dimensions. Extrapolated,
200M writes would take 5 to 10 minutes, or 22 over a link of 50 MiB/s.

During 10 s at 300,000 searches/s and 60,000 writes/s, over twice the passing rate, in two runs with the Rust client:

| | On time, a second | Share of the passing rate |
|---|---|---|
| Searches | 167,000 and 221,000 | 119% and 158% |
| Writes | 39,400 and 23,200 | 141% and 83% |

Memory grew by at most 88 MiB a replica, and latencies were normal again within 2 s.

Plain HTTP keeps 80% only where a search costs much more than a refusal. At twice its passing rate, one replica on 2 cores answered these shares
of that rate on time, in three runs on a dedicated 32-core AMD EPYC VM:

| Rows | Passing searches/s | Searches | Writes |
|---|---|---|---|
| 3,000,000 | 7,300 to 10,100 | 99%, 137%, 106% | 193% to 196% |
| 300,000 | 13,500 to 17,400 | 96%, 48%, 40% | 181% to 187% |

```sh
python3 benchmarks/faults/overload.py --replicas 1 --node-cores 2 --protocols http --find-rate --search-rate 48000 --duration 10
```

## Scaling out

Measured for release 0.2.0 or earlier.

907,000 MiniLM embeddings in 4 shards on one machine gave a recall@10 of 0.952, with 0.28% of 4,000 searches under 0.5, when
each shard aimed at 0.96 instead of today's 0.965.

2M × 768 rows (6 GB) in 3 replicas of 2 shards, on one-core index nodes with 4 GiB, passed 30 s of 300 searches/s and 60
writes/s: recall@10 0.963, search p50 6.4 ms and p99 21 ms. An index node used 0.8 GiB, plus 2.7 GiB of cached files.

## The index alone, against other libraries

Measured for release 0.1.0.

Cores for one replica share (12,500 searches, 22,500 inserts and 22,500 removals a second) at recall@10
of 0.95, range of 3 runs. The libraries remove no rows and may batch their searches;
[benchmarks/peers](../../../benchmarks/peers/README.md) has the method and the data.

```sh
python benchmarks/peers/compare.py DATA_DIRECTORY
```

| | Synthetic, 3M × 64 | all-MiniLM-L6-v2, 230,000 × 384 | Synthetic, 1M × 768 |
|---|---|---|---|
| Machine | Idle 32-core EPYC | Zen 5 with AVX-512, busy | Idle 32-core EPYC |
| Tidegate, partitioned (default) | 0.87 to 0.89 | 0.89 to 1.02 | 1.66 to 1.78 |
| Faiss 1.16.1, IVF fast scan | 2.14 to 2.15 | 1.66 to 2.69 | 2.20 to 2.27 |
| Partitioned / Faiss | 0.41 | 0.33 to 0.61 | 0.73 to 0.81 |

Graphs cost far more. These figures are from a machine with AVX2 only, at commit 0cf7e07, with other sentences:

| | Synthetic, 3M × 64 | all-MiniLM-L6-v2, 230,000 × 384 | Synthetic, 1M × 768 |
|---|---|---|---|
| Qdrant Edge 0.9.0 | 14.6 to 15.1 | 11.6 to 11.7 | recall below 0.95 |
| hnswlib 0.8.0 | Not listed | 16.0 to 16.2 | recall below 0.95 |

## The partitioned index under churn

Measured for release 0.1.0.

[Trained lists](../indexes/trained-lists.md#result) compares this index with that of 0.2.0.

CPU time at recall@10 of 0.95 after one turnover of all rows, range of 3 repeats. AVX2 figures for
synthetic data are from the idle machine above, and the others from a shared AMD EPYC (Zen 5) VM. Inserts include all maintenance, and searches include exact scoring. Search times follow
the memory traffic of other tenants.

```sh
cargo run --release -p tidegate-index --example index_benchmark
cargo run --release -p tidegate-index --example index_benchmark -- --rows 1000000 --dimension 768 --queries 1000
cargo run --release -p tidegate-index --example index_benchmark -- --data DATA_DIRECTORY
cargo run --release -p tidegate-index --example index_benchmark -- --turnovers 10 --drift 3 --compare-fresh
```

`TIDEGATE_INSTRUCTION_SET=avx2` selects the AVX2 kernels.

| Data | Kernels | Search µs | Insert µs | Remove µs | Bytes a row | Cores a share |
|---|---|---|---|---|---|---|
| Synthetic, 3M × 64 | AVX-512 | 54 to 61 | 9.9 to 11.3 | 0.3 to 0.4 | 90 | 0.91 to 1.00 |
| | AVX2 | 50 to 53 | 9.6 to 10.5 | 0.2 to 0.3 | 89 | 0.87 to 0.89 |
| Synthetic, 1M × 768 | AVX-512, busy | 63 to 89 | 15 to 18 | 0.3 to 0.4 | 345 | 1.21 to 1.50 |
| | AVX2 | 91 to 99 | 22 to 24 | 0.3 | 356 | 1.66 to 1.78 |
| all-MiniLM-L6-v2, 230,000 × 384 | AVX-512, busy | 48 to 54 | 10 to 15 | 0.2 to 0.3 | 199 | 0.89 to 1.02 |
| | AVX2, busy | 62 to 73 | 12 to 15 | 0.2 to 0.3 | 199 | 1.11 to 1.23 |

The index alone loads 345,000 to 376,000 rows/s at 3M × 64 on 8 cores.

After 11 turnovers of 3M × 64 rows, with each topic replaced every 3 turnovers, on a busy AMD EPYC (Zen 5) VM at
commit a6e5e86. The two indexes alternate every 250 searches, and the ranges span three passes.

| | Search µs at recall 0.95 | Recall at the same effort | Bytes a row |
|---|---|---|---|
| Fresh build of the final rows | 52.0 to 53.6 | 0.950 | 81 |
| After churn | 55.2 to 57.7 | 0.951 | 92 |

With 3M rows, recall at the same effort was 0.953 against 0.951, and memory 92 bytes a row against 81.

## Filters and catch-up in the index engine

Measured for release 0.1.0.

One process without a network or a log, on 3M × 64 rows with four attributes and 8 cores of a 32-core AMD EPYC VM.
Ranges span three runs of commit `d99ff67`, in which the three commands ran at the same time.

```sh
cargo run --release -p tidegate-index --example engine_bench -- --queries 200 filters
cargo run --release -p tidegate-index --example engine_bench -- --queries 200 moving-filters
cargo run --release -p tidegate-index --example engine_bench -- --queries 200 help-desk hit-counts rows delete-by-filter
```

Each cell is the cost of a top-10 search with a range filter, over that of unfiltered searches just before it,
which take about 100 µs. *New* is the first 200 searches with such ranges, once the attribute has codes. *Moving* is a bound that changes
a little in each search, once it has its partial index. *Far* queries lie outside the matching region.

| Matching rows | New | New, far | Moving | Moving, far |
|---|---|---|---|---|
| 0.001% | 0.2–0.3 | 0.1 | | |
| 0.01% | 0.3–0.4 | 0.2 | | |
| 0.1% | 0.5–0.6 | 0.4–0.5 | 0.4 | 0.4 |
| 0.3% | 0.8–1.1 | 0.5–0.7 | 0.6–0.7 | 0.6–0.7 |
| 1% | 1.2–1.3 | 1.2–1.3 | 0.8–1.2 | 1.1–1.2 |
| 3% | 1.9–2.4 | 1.5–2.2 | 1.1–1.2 | 1.0–1.6 |
| 10% | 6.3–7.0 | 5.4–6.8 | 1.5–1.9 | 1.7–2.0 |
| 30% | 2.6–3.1 | 8.8–11.8 | 1.6–1.7 | 2.7–2.8 |
| 90% | 1.6–1.9 | 2.9–3.7 | | |

The same ratio, with a random agent, team and period in each search:

| Filter | Any time | 30% of the time | 3% of the time |
|---|---|---|---|
| 1 of 40,000 agents | 0.3–0.4 | 0.5–0.6 | 0.5–0.6 |
| 20 agents | 1.0–2.0 | 1.7–2.9 | 2.8–3.8 |
| 1 of 100 teams | 1.0–1.5 | 2.3–2.7 | 3.7–4.2 |
| 5 teams | 2.9–4.2 | 4.1–6.9 | 6.2–8.3 |

Recall@10 was at least 0.958 in every cell.

| k | 1 | 10 | 100 | 1,000 |
|---|---|---|---|---|
| µs | 70–103 | 78–117 | 335–513 | 1,758–2,176 |

| Delete by filter, which delays later writes | 75 rows | 3,000 rows | 30,000 rows |
|---|---|---|---|
| Longest of three, ms | 0.14–0.25 | 0.95–2.2 | 7.7–14 |

Restarts were measured with `engine_bench catch-up` at commit `e86b92e`, on 4 cores with three attributes:

| Restart with a backlog of | Searchable after | Rows inserted |
|---|---|---|
| 100,000 writes | 3.5–4.2 s | 100,000 |
| 20,000,000 writes | 25–35 s | 4.7M–5.0M |

These times include loading the rows and applying the writes, but not reading a log.

## Cost of a request

Measured for release 0.1.0.

Server CPU per search at 12,500 searches/s with Poisson arrivals, on a 10-row collection of 64
dimensions, so that nearly all of it is protocol and gate. One 8-core AMD EPYC VM, loopback; range of
three runs.

| Interface | CPU per search | p50 |
|---|---|---|
| `Multiplex`, 2 connections (the client fills frames) | 12–15 µs | 1–2 ms |
| `Multiplex`, 64 connections | 37–39 µs | 0.5 ms |
| Unary gRPC, 64 connections | 49–57 µs | 0.5–0.7 ms |
| HTTP/JSON, 64 connections | 49–55 µs | 0.5–0.6 ms |

One sequential HTTP caller gets 6,200–7,600 searches/s, and four get 26,200–28,700.

```sh
tidegate serve --data-dir /tmp/node --threads 4 &
cargo run --release -p tidegate-server --example rpc_cost -- --pid $! --seconds 3   # also --connections 2, --rate 0
```

TLS, API keys and encrypted peer traffic add 7% to the reference workload's CPU on average: 2.35–2.73 cores
against 2.13–2.55 for three replicas on the same VM. The six alternating pairs ranged from -7% to +22%.

```sh
crates/server/examples/security_cost.sh target/release/tidegate 7420 \
  --rows 300000 --search-rate 18000 --write-rate 10000 --duration 10 --warmup 2
```

## Operations by interface

Measured for release 0.1.0.

Median milliseconds of sequential requests to one node of a 3-replica cluster with 1M × 64 rows, as the
range of three runs. Cluster and client shared 6 cores of a machine whose other cores were busy. Python's
times include converting arguments and results. Each filter is a new range.

```sh
cargo build --release --workspace --bins --examples
target/release/tidegate cluster up --replicas 3 --data-dir data &
python clients/python/benchmarks/time_operations.py --base base.npy --queries queries.npy
```

| Operation | HTTP | Unary gRPC | Rust client | Python |
|---|--:|--:|--:|--:|
| search, k = 1 | 0.23–0.41 | 0.28–0.38 | 0.21–0.35 | 0.74–1.2 |
| search, k = 10 | 0.26–0.41 | 0.3–0.42 | 0.19–0.27 | 0.86–0.96 |
| search, k = 100 | 0.52–0.73 | 0.55–0.69 | 0.49–0.58 | 1.5–1.6 |
| search, k = 1,000 | 3.3–3.7 | 3–3.9 | 3–3.8 | 6.2–7.6 |
| search, filter matches 0.001% | 0.17–0.21 | 0.18–0.21 | 0.14–0.18 | 0.68–1.1 |
| search, filter matches 0.1% | 0.24–0.27 | 0.21–0.28 | 0.16–0.45 | 0.7–1.7 |
| search, filter matches 1% | 0.2–0.28 | 0.23–0.34 | 0.17–0.24 | 0.56–1.4 |
| search, filter matches 10% | 0.3–0.4 | 0.31–0.42 | 0.32–0.45 | 0.77–1.3 |
| search, filter matches 90% | 0.34–0.49 | 0.42–0.62 | 0.34–0.46 | 0.82–1.2 |
| search, exact | 10–12 | 9.3–11 | 8.4–12 | 10–13 |
| search, strong | 0.49–0.59 | 0.46–0.59 | 0.53–0.57 | 1.2–1.4 |
| search, score threshold | 0.21–0.24 | 0.22–0.26 | 0.2–0.24 | 0.71–0.93 |
| search by id | 0.21–0.24 | 0.24–0.3 | 0.21–0.24 | 0.72–1.2 |
| count | 0.2–0.25 | 0.22–0.28 | 0.22–0.26 | 0.67–0.83 |
| count, filter matches 10% | 4.1–5.1 | 4–5.3 | 4–5.1 | 4.6–6.3 |
| scan 100, filter matches 0.1% | 0.88–1.2 | 0.82–0.97 | 0.78–0.89 | 1.4–2.2 |
| batch search 8 | 0.75–0.91 | 0.73–0.78 | 0.7–0.79 | 1.6–1.9 |
| batch search 256 | 17–23 | 15–22 | 15–21 | 24–31 |
| get 1 | 0.12–0.17 | 0.15–0.19 | 0.11–0.13 | 0.63–0.7 |
| get 100 | 0.64–0.69 | 0.46–0.56 | 0.45–0.5 | 1–1.8 |
| get 10,000 | 53–56 | 33–36 | 29–37 | 57–68 |
| scan 100 | 0.74–0.79 | 0.54–0.75 | 0.51–0.71 | 1.2–1.9 |
| scan 10,000 | 49–58 | 18–28 | 23–26 | 49–58 |
| upsert 1 | 1–1.4 | 1.1–1.6 | 1.1–1.3 | 1.9–2.5 |
| upsert 100 | 2.7–3.2 | 2.3–2.6 | 2.3–2.7 | 3.9–4.8 |
| upsert 10,000 | 101–122 | 64–95 | 52–95 | 90–104 |
| conditional upsert 1 | 2.1–2.7 | 1.9–2.2 | 1.6–1.8 | 2.3–3.1 |
| conditional upsert 1,000 | 12–15 | 7.5–8.3 | 7.9–8.4 | 11–12 |
| update attributes 1 | 1.4–1.6 | 1.1–1.6 | 1–1.5 | 1.9–2.5 |
| update attributes 10,000 | 57–77 | 53–60 | 56–65 | 62–85 |
| delete 1 | 1.4–3 | 1.4–2.1 | 1.3 | 2.3–2.7 |
| delete 1,000 | 1.9–2.4 | 2.2–2.3 | 2.3–2.6 | 3.7–4.8 |
| delete by filter, matches 0.001% | 1.3–1.8 | 1.4–1.6 | 1.2–1.3 | 2–2.4 |

One Python process bulk-loads 1M × 64 rows with attributes at 3.6 to 5.8 µs of its CPU a row, so the
servers set the rate: 121,000 to 131,000 searchable rows/s into one replica on 5 cores, and 67,000 to
77,000 into three replicas that share 6.

## Saving and loading

Measured for release 0.1.0.

Three replicas with 3M × 64 rows on an otherwise idle 32-core AMD EPYC VM. The ranges span three runs of
the load and two of the saves.

```sh
tidegate cluster up --replicas 3 --data-dir data --threads 11 &
tidegate bench --url http://127.0.0.1:7420 --load-only
cargo run --release -p tidegate-bench --example save_and_search -- --pairs 800 --pause-ms 10
```

| Measure | Result |
|---|---|
| Bulk load, until every replica has indexed the rows | 316,000–379,000 rows/s on 0.1.0; later releases are slower |
| A save and then a search for it on another replica, with no other load (`--threads 32`) | p50 2.2–2.3 ms, p99 3.4–4.3 ms |

## 30M rows on one replica

Measured for release 0.1.0.

30M × 64 rows on an otherwise idle 32-core AMD EPYC VM, without writes after the load.

```sh
tidegate cluster up --replicas 1 --data-dir data &
tidegate bench --url http://127.0.0.1:7420 --rows 30000000 --search-rate 20000 --write-rate 0 --threads 8 \
  --warmup 30 --duration 30 --cluster-file data/cluster.json
```

| Measure | Result |
|---|---|
| Bulk load, two runs | 304,000–413,000 rows/s |
| Memory, a row, two runs | 481 bytes |
| Recall@10, two runs | 0.962–0.965 |
| 20,000 searches/s, one run | p50 5.2 ms, p99 8.9 ms; 201 µs of the server's CPU a search |

With `--threads 1`, which uses one connection, the replica served 15,600 of those searches a second and shed the rest.

## The log alone

Measured for release 0.1.0, and 0.2.0 for the failover.

All replicas run in one process with real sockets and fsync, without indexes or client connections, on a
32-core AMD EPYC VM. The first three rows span three runs, and the others two or three. The machine was otherwise idle, except in the last two
rows. Prefix each command with `cargo bench -p tidegate-log --bench commit --`; the 12-replica loads
use `TMPDIR=/dev/shm`.

| Measure | Result | Command |
|---|---|---|
| One write at a time, 3 replicas | p50 0.80–0.88 ms, p99 1.2–1.4 ms | `sequential` |
| 30,000 writes/s, 3 replicas | p50 7.1 ms, p99 11.4–11.7 ms; 5.6–7.0 µs of CPU a write on each replica, applying included | `--rows 300000 load --rate 30000 --writes 150000` |
| Highest write rate, 3 replicas on one disk | 670,000–697,000/s | `load --writes 4000000` |
| 300,000 writes/s offered to 12 replicas | 295,000–298,000/s, p99 40–93 ms | `--replicas 12 --tls --rows 200000 load --rate 300000 --writes 1200000` |
| Writes resume after 5 of 12 replicas, with the leader, are cut off (30 rounds, otherwise idle) | 0.32–0.52 s | `--replicas 12 failover --rounds 30` |
| Log replay of 2M missed writes | 4.7–5.7 s | `--rows 300000 --retention-bytes 4000000000 backlog --writes 2000000` |

## Shards asked

Measured for release 0.2.0.

Mean shards that a search for 10 hits asks under neighborhood placement, calibration samples included; by hash it asks all.
In every cell those shards held at least 98.8% of the true neighbors. One run of at least 10,000 queries each, on 8 cores of a
shared AMD EPYC (Zen 5) VM, where training takes 8 to 20 s. Filters and a larger `k` ask more shards; `--wide` measures them.

```sh
cargo run --release -p tidegate-shard --example compare_placements -- DATA_DIRECTORY --shards 2,4,16   # and --disjoint
```

| Data | Shards | Asked | Shards that store a row | Asked without overlap | Largest shard / mean | Ranking µs |
|---|--:|--:|--:|--:|--:|--:|
| Synthetic, 3M × 64 | 2 | 1.04 | 1.17 | 1.12 | 1.01 | 3 |
| | 4 | 1.17 | 1.35 | 1.37 | 1.01 | 3 |
| | 16 | 1.62 | 1.19 | 2.09 | 1.07 | 4 |
| all-MiniLM-L6-v2, 907,000 × 384 | 4 | 2.55 | 1 | 2.55 | 1.02 | 9 |
| | 16 | 8.39 | 1 | 8.39 | 1.04 | 12 |

Assigning a row to its shard costs about as much as ranking.

## Sharded requests at 768 dimensions

Measured for release 0.1.0.

One log node and four index nodes with 600,000 rows share 8 cores of the same VM with the load generator. Ranges span
three runs of commit `e0d1e47`.

```sh
tidegate cluster up --replicas 1 --shards 4 --threads 2 --data-dir data &
tidegate bench --rows 600000 --dimension 768 --load-only && tidegate shards set --placement auto --wait
tidegate bench --rows 600000 --dimension 768 --reuse --cluster-file data/cluster.json --duration 10 \
  --search-rate 8000 --write-rate 0   # then 0 and 8000
```

| CPU for each | Index nodes together | Log node |
|---|---|---|
| Search | 274 to 301 µs | 2 µs |
| Write | 49 to 51 µs | 67 to 71 µs |

## The change stream

Measured for release 0.1.0.

One log node with 3M × 64 rows, 80 shards and 300,000 writes/s, without a network, on 4 cores of a shared
AMD EPYC (Zen 5) VM. Ranges span three runs.

```sh
cargo run --release -p tidegate-shard --example stream_bench            # add `-- --hash` for the second column
```

| | By neighborhood | By hash |
|---|---|---|
| Log node: publishing, cores | 1.01 to 1.16 | 0.21 to 0.27 |
| Log node: attribute index, cores | 0.28 to 0.35 | 0.29 to 0.32 |
| Stream for one copy of each shard | 75 MB/s | 75 MB/s |
| One copy: applying its changes, cores | 0.011 to 0.015 | 0.016 to 0.017 |
| One copy: indexing them, cores | 0.031 to 0.040 | 0.033 to 0.038 |
| One idle copy, cores | 0.001 | 0.001 |
| Sending 80 empty copies their rows at once | 5.3 to 7.5 s | 1.3 to 1.5 s |

## Row store

Measured for release 0.1.0.

3M × 64 on 4 cores of a shared AMD EPYC (Zen 5) VM: 20M writes of the reference mix in batches of 32,
with deduplication and checkpoints. Ranges span three runs.

```sh
cargo run --release -p tidegate-store --example store_bench -- --writes 20000000
```

| | |
|---|---|
| Single-row write | 1.0 to 1.6 µs |
| Bulk load, a row | 0.4 to 0.9 µs |
| Checkpoint bytes written for each byte of commands | 1.09 to 1.10 |
| Disk, a row | 585 to 599 bytes |
| Loading the checkpoint | 1.1 to 2.0 s |

2M × 768 (6 GB of vectors) on a node with one core and 4 GiB, in one run of
`tidegate bench --rows 2000000 --dimension 768 --search-rate 100 --write-rate 200 --duration 30`:

| | |
|---|---|
| Search p50, p99 | 5.2 ms, 29 ms |
| Recall@10 | 0.998 |
| Memory without cached files, a row | 614 bytes |

## Memory of a node

Measured for release 0.2.0 or earlier.

One replica with 3M × 64 rows on 4 cores holds 560 bytes a row, mapped files included, after 150 s of 4,000
searches/s and 30,000 writes/s (one run). With 1M × 768 rows it holds 657 bytes a row without mapped files, after 45 s of
1,000 searches/s and 6,000 writes/s (one run). Filtered searches add codes and partial indexes; see [indexes](../../../docs/internals/indexes.md#filters).

```sh
tidegate cluster up --replicas 1 --data-dir data &
tidegate bench --cluster-file data/cluster.json --search-rate 4000 --write-rate 30000 --duration 150
```

## Import, export and backup

Measured for release 0.1.0.

`tidegate import`, `export`, `backup` and `restore` on 64 dimensions, sharing 4 cores with one node.
Ranges span three runs. With 1,000 rows, each command takes at most 0.1 s.

| 1M rows | File size | Into the node | Out of the node |
|---|---|---|---|
| JSON Lines | 846 MB | 8.8 to 9.6 s | 2.7 to 3.7 s |
| Parquet | 267 MB | 6.4 to 8.4 s | 2.1 to 3.2 s |
| .npy with metadata | 335 MB | 6.3 to 8.3 s | 2.0 to 2.3 s |
| Backup | 330 MB | 7.5 to 8.1 s | 1.1 to 1.8 s |

## Promise checks

Measured for release 0.1.0.

Each row is one run of `tidegate check faults --duration 960` with the flags shown, on a release build with TLS and an API key. They ran at once on 20 saturated cores of one machine. Unless `--faults` is given, each injects every kind of fault that its cluster must survive.

| Flags | Operations checked | Faults injected | Violations, crashes or stalls |
|---|---|---|---|
| `--seed 9701 --replicas 5 --rate 500 --dimension 64 --rows 10000 --default-log-retention` | 494,055 | 238 | 0 |
| `--seed 9702 --replicas 3 --shards 2 --copies 2 --rate 500 --dimension 64 --rows 10000 --default-log-retention` | 430,256 | 180 | 0 |
| `--seed 9703 --replicas 12 --rate 500 --rows 12000` | 459,778 | 302 | 0 |
| `--seed 9704 --replicas 3 --shards 4 --rate 600 --rows 12000` | 495,706 | 250 | 0 |
| `--seed 9705 --replicas 3 --rate 400 --dimension 384 --rows 4000` | 423,896 | 285 | 0 |
| `--seed 9706 --replicas 5 --shards 2 --rate 300 --dimension 384 --rows 3000` | 298,595 | 236 | 0 |
| `--duration 600 --seed 9707 --replicas 3 --shards 1 --rate 300 --rows 60000 --dimension 16 -- --threads 1` | 247,776 | 169 | 0 |
| `--duration 150 --seed 9708 --replicas 3 --rate 200 --rows 90000 --dimension 16 --default-log-retention --faults kill,terminate,full-restart,empty-directory -- --threads 1` | 50,164 | 27 | 0 |
| Total | 2,900,226 | 1,687 | 0 |

`bench` ran beside the first two, offering 1,500 and 1,000 searches and 400 and 300 writes a second. It found no violation in
the answers that it sampled, and a recall@10 of 0.974 and 0.986. No fault run of 30 minutes has been made on separate machines.

On the twelve machines, `tidegate check record --duration 240` ran beside `bench` through power losses, two
emptied disks, a pause, and one-way and full partitions. It checked 315,372 operations and found no violation.

Further sharded clusters, on release builds. No run had a violation.

| Flags of `tidegate check faults` | Processes | Operations checked | Faults injected |
|---|---|---|---|
| `--replicas 3 --shards 2 --duration 60 --rate 500 --rows 5000` | 9 | 54,992 | 32 |
| `--seed 21 --replicas 12 --shards 8 --copies 2 --duration 60 --rate 300 --rows 5000 --faults kill,pause,partition,empty-directory,reshard,index-node-change,full-restart,slow-indexing -- --threads 1` | 204 | 44,684 | 17 |
