# Scaling with the number of machines

The target is 1,500 searches/s for each one-core index node, with 30,000 writes/s on 3M × 64 rows. [Earlier](one-hop.md), 24 nodes passed and 96 did not.

## Questions for separate machines

One machine cannot answer these, because its packets are nearly free and its cores are shared.

| Question | Smallest cluster |
|---|---|
| Does a one-core virtual machine carry 1,500 searches/s beside its share of the writes, and what takes its time? | 16 index, 3 log and 1 load machine |
| Do relays and default clients pass there too? | 18 index nodes of one replica |
| Is the stall every 2 s there without a database? | The index machines of the next run, while the rows load |
| Do 96 nodes pass at the same rate each, and at 60% of it lose 5% of the machines and then a zone? | 96 index, 9 log and 4 load machines, once 16 have passed |

## The cost of a search on two shards

`shard_cost.py` on an 8-core virtual machine, with 3M × 64 rows and 1,500 searches/s a node. Each cell lists alternating runs of 12 s. The rows are from different machines.

| Build | Unsharded, µs | Two shards, µs | Further shards asked | Recall, unsharded and sharded |
|---|---|---|---|---|
| Each shard aims 0.02 above the promise | 119, 147 | 253, 344 | 0.22, 0.24 | 0.967, 0.984 |
| It aims 0.005 above; overlap; faster sampling | 230, 164, 172 | 302, 287, 274 | 0.23, 0.20, 0.19 | 0.972, 0.975 |

Two things separate a sharded search from an unsharded one. Ranking the shards and the sketches took under 1% of a node in a profile.

- **Extra recall.** It cut the stopping rule's budget of misses to 60%, while routing lost almost nothing. It is now 0.005 for each other shard, up to 0.02. Kept.
- **Further shards.** The limit for the mean recall asks 0.04 to 0.07 further shards. The [limit for queries between two topics](../../bugs/two-topic-queries-skip-shards.md) makes that 0.20.
  Without it, 18 nodes asked 0.075 instead of 0.22, and the recall fell from 0.975 to 0.974. It stays, because the promise holds for such queries too.

| Tried, and removed by the next commit | Result |
|---|---|
| Training compares overlaps by that second limit | It predicted 0.20 further shards without overlap and 0.12 with 1.2 copies of a row, and chose overlap. Nodes then asked 0.19 to 0.22, and indexed a fifth more rows. |
| Sampling falls from 25% in inverse proportion to the samples, instead of to 1% after 50 | Not measured by itself. The rates above show no gain. |

## Moving nodes under overload

The first run saturated every node. A shard's searches then measure its capacity, so the planner gave a node to the shard that already answered more, and then another.
Each move cost a node for one to two minutes. The planner now ignores the time in which two thirds of the nodes are 85% busy. With a threshold of 1.08 times the mean it still moved a node there and back, so that is 1.15.

## The answers: 18 nodes did not pass, so 96 were not run

The build has the changes above. [The last section](#the-main-runs) has the main runs, and the cost of a search: 1.66 times an unsharded one at the median, against a target of 1.25.
The former rule of training also chose overlap in these runs, with 1.2 copies of a row. The hosts took 0.05 to 0.14 of each index node.

**The bottleneck is the index node's CPU, and it is a regression.** The same 18 machines, one release after the other, at 600 searches/s each and 30,000 writes/s:

| Cores of a node | Machine | Server | Sockets and searches | Indexer | Further shard requests a search |
|---|--:|--:|--:|--:|--:|
| 0.2.0 | 0.58 | 0.39 | 0.16 | 0.11 | 0.07 |
| This build | 0.81 | 0.56 | 0.30 | 0.14 | 0.30 |

At 1,500 searches/s each, 0.2.0 used 0.76 and failed 0.4% of the requests, so it missed the target on these machines too.

| Finding | Evidence |
|---|---|
| Writes leave little room. | At 100 searches/s a machine was 0.63 busy. One profile at 240: indexer 19%, sockets and searches 18%, saving the index 14% (2% on average), the overlay 13%, applying changes 6%. |
| Further shard requests are four times those of 0.2.0. | The limit for queries between two topics accounts for about 0.14. Under writes, searches that wait for their own copy are counted too. |
| A copy is ready too early. | In the first 40 s, retraining and calibration took 0.13 of each node, and 500 searches/s a node collapsed. 0.2.0 failed nothing in its first 25 s at 600. Building took about 110 s instead of 58. |
| Overload feeds itself. | Requests to further shards rise to 0.5 a search. The cause was not isolated; copies that lag, and calibration samples that are shed, are candidates. |
| Searches are shed below saturation. | At 250 searches/s a node and 0.72 busy, 0.6% of the attempts were shed, and a tenth of the searches hedged. Background threads that keep the core for tens of milliseconds are the suspect. |
| A zone's loss stops writes. | Three quarters of the failures were writes, refused because most indexes were behind. They came in bursts of one second. Runs two minutes after the network healed were still worse than before. |

| Other question | Answer |
|---|---|
| Relays: 9 copies of each shard in one replica | They worked, and the two other log nodes sent no changes. At 400 searches/s a node the p99 was 99 ms, against 104 without relays on other machines, and the nodes were 0.80 busy against 0.73. Lag by level, and a start from a sibling, were not measured. |
| Default clients | One run, soon after the faults, failed 6.5%, and the next with fleet positions 0.05%. The nodes' rates were as even. The cluster was still recovering, so this is open. |
| The stall every 2 s | It was absent on 18 idle machines: 13 had no gap over 10 ms in 20 s, and the others 1 to 17 gaps of at most 14 ms among those listed. It is still untested at 100. |

Two runs of 20 s with the limit for two topics switched off had a search p99 of 26 and 32 ms at 9,000 searches/s, on hosts without AVX-512. The second passed.

The next steps seemed to be these; the [second attempt](#second-attempt) has what came of them:

1. Skip the second shard by evidence from the search itself, or pay for two-topic queries only when they occur.
2. Report a copy as ready only after its retraining, and start it with a sibling's model and shard limits.
3. Make saving, retraining and calibration yield a single core within a millisecond.
4. Choose overlap by the measured write rate. It costs a fifth of the indexing, and saved about 0.04 requests a search.

## Text-like rows

Four shards cost 2.2 to 2.3 times an unsharded search, against a target of 2. With 0.02 of extra recall and 200,000 rows, 2, 4 and 8 shards cost 2.5 to 2.6, 2.7 to 2.9 and 2.7 to 3.6.
The figures for 16 shards are doubtful: each had 6,250 rows, and the CPU time without searches, which is subtracted, varied twofold.

## The main runs

3M × 64 rows and 30,000 writes/s on one-core index nodes, with the automatic layout and without TLS. The VMs differ in speed by a
factor of two, and use a user-space overlay network with a round trip of 2 ms or more. Log nodes have 4 to 6 cores. Each row is one run of
`tidegate bench`, divided with `--part`; [benchmarks/scaling](../../../benchmarks/scaling/README.md) automates such runs. None broke a promise.

| Release | Index, log and load machines | Searches/s | Seconds | Windows that passed | Search p50, p99 | Write p99 | Failed | Recall@10 |
|---|---|--:|--:|---|---|---|---|---|
| 0.4.0-dev | 18, 3, 1 | 4,500 | 200 | 6 of 20 | 6, 52 ms | 76 ms | 24 searches | 0.976 |
| 0.4.0-dev | 18, 3, 1 | 13,500 | 20 | 0 of 2 | 15, 194 ms | 47 ms | 2.3% | 0.977 |
| 0.4.0-dev | 18, 3, 1 † | 10,800 | 25 | 0 of 2 | 15, 115 ms | 35 ms | 0.04% | 0.976 |
| 0.2.0 | 18, 3, 1 † | 10,800 | 25 | 1 of 2 | 13, 73 ms | 76 ms | 0 | 0.971 |
| 0.2.0 | 18, 3, 1 † | 18,000 | 25 | 1 of 2 | 10, 48 ms | 35 ms | 0 | 0.976 |
| 0.2.0 | 18, 3, 1 † | 27,000 | 25 | 0 of 2 | 19, 115 ms | 54 ms | 0.4% | 0.979 |
| 0.2.0 | 24, 3, 3 | 40,000 | 60 | All | 7, 31 ms | 27 ms | 0 | 0.973 |
| 0.2.0 | 96, 12, 9 | 120,000 | 60 | Not all | 9, 56 ms | 44 ms | 0 | 0.980 |
| 0.2.0 | 96, 12, 9 | 150,000 | 60 | Not all | 10, 75 ms | 43 ms | 0.15% of searches | 0.980 |

All runs have 2 shards, and those marked † share their machines.

At 4,300 searches/s on 18 nodes, 0.013% of the requests failed while one index node was cut off, and 9.2% while a zone was too.
`tidegate check record` ran beside it, and found no violation in 11,256 reads and 3,932 writes.

The CPU time of a search on one machine, from `benchmarks/scaling/shard_cost.py`. The ranges span five alternating pairs of runs on an 8-core VM for the first row,
and two on an overloaded machine for the others.

| Rows; searches/s of a node | Shards | Shards asked | µs a search | Multiple of an unsharded one |
|---|--:|--:|--:|--:|
| 3M × 64; 1,500 | 2 | 1.18 | 216 to 318 | 1.35 to 1.86 |
| 100,000 × 768, text-like; 200 | 2 | 1.55 | 1,470 to 1,560 | 1.9 to 2.0 |
| | 4 | 2.4 | 1,680 to 1,790 | 2.2 to 2.3 |
| | 8 | 3.9 | 1,780 to 2,080 | 1.6 to 2.6 |
| | 16 | 4.7 | 1,230 to 1,410 | 1.1 to 1.5 |

## Second attempt

The question for separate machines: which rate do 18 one-core index nodes pass after the changes below, and do writes continue at 60% of it when a zone is lost?
One machine lacks the cost of the packets. The smallest cluster has 18 index, 3 log and 1 load machine.

**Writes now continue through a zone's loss, but the capacity is still 40% of that of 0.2.0.**

### Causes, found on one machine

One log node, and two index nodes on one core each, with 3M × 64 rows and 30,000 writes/s. The machine was overloaded, so only counts and CPU times are given. Each figure is from one run.

| Cause | Evidence | Change |
|---|---|---|
| **A priority inversion.** A backlog moved indexing to the pool, at nice 8. Searches starved it, and each then scanned a full tail of 2 MB, which kept them busy. | After an overload, 600 searches/s a node still had 142,595 writes refused in 20 s. The pool waited 0.41 of the time and ran 0.05, and the tail's scan led the profile. With the pool at nice 0, none was refused in 15 s. | While a node serves, a tail is indexed on the indexer's own thread if the pool has one thread, or was slower than that thread in the last second (51e2296e). |
| A copy was ready with a model of 256 samples. | Its searches took twice the work, and the calibrator 0.13 of the core. The model had 944 samples only after 65 s under load. | A copy of over 256,000 rows calibrates at a whole core, and is ready once it has a precise model and no training due, or after 30 s (6b3a40e8). Not measured by itself; the first 30 s on 18 nodes were still the worst. |
| Merges of attribute runs outranked searches. | One took 45% of the core for over 100 ms. | They have the priority of searches. Not measured by itself. |
| **A further shard costs five searches.** | A subquery with a score bound did 25 units of work, and a first search 4.5. At 0.2 to 0.3 subqueries a search, they were over half of all scanning. | None. |

We had suspected saves and checkpoints. Each took 0.02 of the core on average, and up to a third of it for 100 ms. They were left alone.

### Tried and not kept

`compare_placements --two-topics` on 3M × 64 rows in two disjoint shards. Ranges span four orders of 30,000 queries. The recall is that of the routing, by which the index's 0.97 is multiplied.

| Limit for further shards | Shards asked | Recall between two topics |
|---|---|---|
| The present one | 1.21 to 1.27 | 0.990 to 0.995 |
| With more early samples | 1.23 to 1.25 | 0.991 to 0.995 |
| Only the misses of searches with as near a shard count (3ad6f7ed, removed by a6f64e61) | 1.14 to 1.23 | 0.974 to 0.992 |
| That, and twice the tolerated misses | 1.12 to 1.16 | 0.962 to 0.976 |
| Only the limit for the mean | 1.12 | 0.959 to 0.969 |

Every saving came out of the promise for queries between two topics, so the limit stays.

| Other attempt | Result |
|---|---|
| Training assumes at least 1.2 shards a search, which makes overlap less attractive | The runs below had this rule, and still chose 1.07 copies of a row. It rejected a useful overlap in a test, and was dropped. |
| Routine calibration as paced maintenance | Rejected on paper. Each millisecond of a step would wait behind a rebuild's batch, with a view open and urgent steps blocked. |

### The answer

18 index, 3 log and 2 load machines, chosen among 9 larger machines by their stolen time. With a first load machine that lost 2 to 3 of its 8 cores, runs at 10,800, 10,800 and 18,000 searches/s failed 7.3%, none and 0.5% of the requests, and passed no window.
The hosts still took 0.06 of an index node, up to 0.95 cores of a log node and 1.3 of a load machine. The index nodes differed in speed by a factor of two.
The build has the changes above, but not the later ones to the scan and the stopping rule. Both releases ran on the same machines, in the order of the rows, and broke no promise.

| Release | Searches/s | Seconds | Windows that passed | Search p99, ms | Write p99, ms | Failed | Index machines busy | Recall@10 |
|---|--:|--:|---|--:|--:|--:|--:|--:|
| This one, new layout | 10,800 | 30 | 0 of 3 | 222 | 83 | 3.8% | 0.86 | 0.979 |
| This one | 10,800 | 30 | 0 of 3 | 113 | 63 | 0.28% | 0.82 | 0.975 |
| This one | 18,000 | 30 | 0 of 3 | 110 | 32 | 1.7% | 0.87 | 0.976 |
| This one | 7,200 | 40 | 4 of 4 | 35 | 28 | 0 | 0.75 | 0.975 |
| This one | 9,000 | 40 | 3 of 4 | 45 | 33 | 0 | 0.76 | 0.974 |
| This one, with faults | 4,300 | 110 | 3 of 11 | 49 | 49 | 0.003% | 0.62 | 0.973 |
| This one | 7,200 | 200 | 9 of 20 | 84 | 93 | 0.0003% | 0.72 | 0.975 |
| This one | 7,200 | 200 | 7 of 20 | 67 | 92 | 0.012% | 0.72 | 0.975 |
| 0.2.0, new layout | 10,800 | 30 | 1 of 3 | 55 | 49 | 0.011% | 0.65 | 0.970 |
| 0.2.0 | 10,800 | 30 | 3 of 3 | 29 | 26 | 0 | 0.62 | 0.972 |
| 0.2.0 | 18,000 | 30 | 3 of 3 | 38 | 36 | 0.003% | 0.68 | 0.974 |
| 0.2.0 | 27,000 | 30 | 1 of 3 | 54 | 29 | 0.054% | 0.80 | 0.979 |

In the long runs, most failed windows had late writes. In the five worst, the load machines themselves sent requests 70 to 160 ms late. 96 nodes were not run.

**Faults.** One index node was cut off for 20 s, and then its whole zone for 40 s. No write failed. 11 searches failed during the faults, and 107 in the 20 s after them. The search p99 of a window rose to 67 ms.
`tidegate check record` ran beside it, and found no violation in 9,325 reads and 3,379 writes. Afterwards one copy was being built anew, which was not investigated.

**The bottleneck is the CPU of the slowest index nodes.** Every copy pays for the writes, however few searches it gets. At 9,000 searches/s:

| Share of a core | A fast node | A slow node |
|---|--:|--:|
| Indexing, applying changes, saving and calibration | 0.18 | 0.38 |
| The overlay network | 0.11 | 0.14 |
| Sockets and searches | 0.30 | 0.28 |

**Roofline.** The mean node spends about 0.5 of its core on writes, the overlay and its host. At 0.85 busy, 1,500 searches/s may therefore cost 230 µs each. Sockets and searches take 370 µs a search at 1,000 a second, and 600 at 400.

Next, in order of expected gain:

1. Make a bounded subquery cheap. Its limit for misses is a third of a first search's, because misses add up over many shards, but two shards have only one further term. Its model is fitted mostly to bounds that admit hits, which real ones rarely do.
2. Find why 7 to 9% of the searches are hedged at 7,200 a second, and move subqueries, not only clients, off slow nodes.
3. Start a copy with a sibling's model and shard limits. A node's first searches ask every shard, and its first subqueries did 56 units of work.
