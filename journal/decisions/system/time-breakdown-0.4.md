# Where the time goes in release 0.4.0

This is the starting point of the work on 0.5. **Twelve machines carry the reference workload, but answer only 61,000 of 150,000 searches/s on rows like text embeddings, with a fifth of their cores idle.**

Each figure is one run of 019f68bd on virtual machines with a round trip of 2 ms or more, without TLS, through [benchmarks/scaling](../../../benchmarks/scaling/README.md). A user-space tunnel
carries their packets, and the hosts take part of the cores ("stolen"). No run broke a promise. Server cores omit threads that exited during a run, which
appear under the network instead, so they are a lower bound. The scripts have counted such threads since, so later figures can be higher for the same work.

## Twelve 8-core machines

Four 8-core load machines. *Topics* is the [reference workload](../../../docs/reference/load-generator.md#reference-workload), 3M × 64. *Text* is the same job with
`--data text-like --dimension 768 --vector-type float16 --text-bytes 1000` and 2M rows, all cached. A request is on time within 50 ms.

| | Topics | Text, half the load | Text, 100,000 searches/s | Text, full load | Text, writes |
|---|--:|--:|--:|--:|--:|
| Offered searches + writes, thousands/s | 150 + 30 | 75 + 15 | 100 + 30 | 150 + 30 | 10 + 30 |
| Seconds | 200 | 30 | 25 | 60 | 20 |
| Searches answered, thousands/s | 150 | 75 | **79** | **61** | 10 |
| Of those, on time | Over 99% | 71 | **49** | **24** | 10 |
| Failed requests | 0 | 0 | **17%** | **51%** | **0.4%** |
| Windows that passed | **13 of 20** | **0** | **0** | **0** | **0** |
| Search p50; p99, ms | 7.8; 46 | 13; 79 | 39; 237 | 66; 426 | 3.9; 23 |
| Write p50; p99, ms | 18; 53 | 25; 74 | 43; 152 | 65; 410 | 20; **154** |
| Recall@10 | 0.976 | 0.976 | 0.986 | 0.983 | 0.980 |
| *Of the 96 cores:* computing in the servers | 25.8 | 42 | 53 | 46 | 25 |
| Network and other kernel work | 8.3 | 17 | 19 | 18 | 11 |
| Stolen | 6.4 | 6.4 | 3.5 | 9.3 | 5.7 |
| Idle, while a disk request is pending | 0.4 | 1.1 | 1.6 | 1.6 | 2.4 |
| Idle otherwise | 55 | 29 | **19** | **21** | 53 |
| Server threads that wait for a core | 4 | **54** | **110** | **110** | 3 |

The servers' scheduling group had nice 15, except in the third and the last column.

**The limits.** A search needs one round trip, or 2 ms, and a write two and a flush, or 5 ms. For topics, the floor of 0.7 cores a replica ([an estimate](../indexes/page-walks.md#breakdown-and-roofline)) makes 8.4,
so the cluster takes 3.1 times that. For text, the estimated floors are 60 µs a cached search, half of it for the RPC, and 12 µs to place a row on each replica. With 5 µs to copy and checksum it, that is about 14 cores.
Searches alone took 365 µs each and writes 58, so the full load would need **76 server cores, or 5.4 times the limit**.

**Topics: the slowest requests.** The four load machines had a search p99 of 29, 66, 25 and 32 ms, and the hosts took 2.5 cores of the second. A server that had lost 2.9 cores gave
three times as many late answers as any other. Stalls of over 20 ms were rare and did not explain the late windows; the stolen time comes in shorter pieces. Writes were late in all seven late windows.
Their median is already 13 ms above the limit, with batches of up to 4 ms in the client and 8 ms in the leader.

**Topics under faults.** In 160 s, three indexes lagged by 2 s for 30 s, a zone of followers was paused for 30 s, and the leader was killed and started again 20 s later.
No request failed, 13 of 16 windows passed, and the other three had a write p99 of 54 to 60 ms. The slowest write took 128 ms. The killed leader was ready after 5 s.

**Text: the machines are neither full nor fast.** They refuse searches with a fifth of their cores idle, and answer fewer as more are offered. The 16 `io` and `read` threads of a server waited
for a core two to three times as long as they ran. The tunnel may be part of it: a response has 11 KB. But a single node on four cores also failed requests with 40% of them idle, and no time stolen.
Writes alone were late in bursts of up to 350 ms, with each disk writing 160 MB/s. Neither cause was isolated.

**Text: the load** of 2M rows took 144 s, or 13,900 rows/s. Half of the replicas had finished after 140 s, 90% after 144 and the last after 146, so there is no tail. The CPU limit is 3 s.
A server used 2.6 of its 8 cores, 0.74 of them on the `indexer` thread, and the machines were 60% idle.

## The same collapse on one machine

One replica on 8 otherwise idle Zen 4 cores, with the load generator on 8 others:

```sh
tidegate bench --data text-like --dimension 768 --vector-type float16 --text-bytes 1000 --rows 3000000 --search-rate 12500 --write-rate 30000 --warmup 20 --duration 40
```

In three runs it answered **3,900 to 5,300 of the 12,500 searches/s, on 5.3 to 6.2 cores**, with a p99 of 1 s. An answered search took about 0.8 ms of the `io` and `read` threads in one profile, twice its cost
without writes. A full tail, work that is shed or restarted, and a recall that rose to 0.99 in one run are suspects. The load took 147 s and 210 CPU µs a row, or 20,500 rows/s.
With 1M rows and 10,000 writes/s, four cores behaved well: 5,900 searches/s passed, and at twice that 5,000 were on time, with every core busy.

## 372 small machines

3M × 64 in two shards of 180 copies, on 360 one-core index nodes and twelve 4-core log nodes, with eight 6-core load machines and 30,000 writes/s. The copies were ready 108 s after their start.
Only the printed summaries of these runs were kept.

| Searches/s | Seconds | Failed | Search p50; p99, ms | Write p50; p99, ms | An index machine: busy; server | Searches/s of a node: least, median, most |
|---|--:|--:|---|---|---|---|
| 150,000, on new copies | 40 | 0 | 7.1; 77 | 20; 88 | 0.61; 0.39 | 99, 435, 717 |
| 150,000 | 70 | 0 | 6.1; 38 | 20; 46 | 0.61; 0.38 | 90, 429, 622 |
| 300,000 | 20 | 0 | 11; 49 | 30; 67 | 0.70; 0.45 | 193, 843, 1,551 |
| 450,000 | 20 | 0 | 15; 74 | 30; 62 | 0.78; 0.51 | 318, 1,272, 2,077 |
| 150,000; a zone without the leader is killed for 30 s | 120 | 0 | 6.8; 54 | 24; 108 | 0.60 | 42, 487, 723 |

- The second run was on time in 5 of 7 windows; the other two had a write p99 of 53 and 58 ms. Recall@10 was 0.974 to 0.978. The hosts took 0.6 cores of a log node on average, and up to 2.2.
- **Writes take about 0.53 of every index machine before its first search:** the indexer 0.12, applying 0.05, receiving and relaying about 0.11, and the tunnel 0.19. Each further search adds 150 µs in the server.
  So the reference workload takes 147 server cores here, against 26 without shards.
- A log node sent 110 MB/s on average and up to 260, counting the tunnel's overhead. 3% of the requests were hedged.
- The killed zone's 120 copies were all ready 70 s after their restart.

## The network between the VMs

**Bandwidth is limited for each pair of machines.** One connection carried 35 to 223 MB/s, depending on the pair. A
machine that sent 52 MB/s to one peer sent 176 to three and 636 to eleven. The log at 768 dimensions is 70 MB/s,
so it must be spread over several links.

**`/proc/net/snmp` counts the tunnel's own segments too,** about one for 1,300 bytes. A VM sent 415,000 a
second, so such counts are no packet limit.

CPU of three one-core VMs that only answer frames in a C epoll loop, tunnel and stolen time included:

| Frames/s | Request + response bytes | Cores | µs an exchange |
|---|---|---|---|
| 200 | 8,000 + 24,000 | 0.07 to 0.20 | 340 to 990 |
| 500 | 3,000 + 9,000 | 0.12 to 0.39 | 250 to 780 |
| 1,000 | 300 + 900 | 0.18 to 0.42 | 180 to 420 |
| 4,000 | 300 + 900 | 0.45 to 0.65 | 110 to 160 |

The first, second and last rows carry about as many searches. So frames, not bytes, decide the cost.
