# The history checker

## Problem

The promises are about what clients see under faults. They had to be checked without the server's code, on histories of millions of requests, and with no false alarms: a checker that is sometimes wrong gets its limits loosened.

## Replay, not search

A general linearizability checker searches over the orders of overlapping requests, which is exponential in the number of writes with unknown outcomes. It was not built. Here every write returns its commit timestamp and every read its watermark, so the order is given. The checker replays the committed writes in timestamp order and compares each answer with the state at its watermark. A second pass ties timestamps to real time (P10, strong reads, the staleness bound), because a server could otherwise be consistent at timestamps that it invents.

A row's vector and attributes are functions of a unique version number. So a history holds integers (250 to 500 bytes an operation), and a returned row names the write that it came from.

## Writes with unknown outcomes

Such a write can commit at any later time, so its rows cannot be compared from then on. With 12 contended ids, a few of them would blind the checker on the rows that matter most.

| Option | Result |
|---|---|
| Tolerate either outcome for ever | Sound, and kept as the fallback. The report counts what it skips. |
| Retry every such write until it has a result | A retry applies the write, so "never applied" and "applied late, unretried" would never be tested. |
| Add a receipt row that nothing else writes, and look for it in the final read-back | Resolves abandoned writes, but a write that only deletes would never be sent. |

The workload mixes the last two: 8% of writes have a receipt and are abandoned, and the others are retried. In 830,820 operations, 151 writes stayed unresolved, all shown absent by their receipts, and no row or read was skipped.

**Wrong guess.** At first a write was unresolved if any copy got no response, even when a later copy got `NOT_FOUND`. One such drop made the checker skip 4,536 reads of a run, nearly all those of that collection. The contract says that a repeat returns the first result, so a refusal by the stored state is final. The checker now requires that, which is both stricter and blind less often.

## What passing did not prove

- **The index was not used.** The first quick runs had 3,000 rows of 16 dimensions and missed 0 true neighbors. A collection under 1 MiB is scanned exactly, so those runs, and the scenario with 1,000 identical vectors, never touched a vector index. They now have 5,000 or more rows of 64 dimensions, and the scenarios wait for a calibrated index of each kind.
- **P8 hides behind the tail.** A fresh row is scanned exactly anyway, so a search hardly ever shows that a token lacks it. The recorder now also derives the rows that a token must name from the session's acknowledged writes, and compares.
- **A library can hide a server defect.** The workload speaks HTTP and gRPC itself, without retries. A fifth of the requests go through the Rust client, so that its retries and hedges meet the same checks.

## Speed

Brute force dominates: each exact search, count and recall sample visits all rows of its collection. Reads are sorted by watermark and checked in chunks of 1,024 that share one list of candidate rows.

| 830,820 operations, 3 × 20,000 rows × 16, 4 cores | Wall time | CPU time |
|---|---|---|
| First version | 51 to 61 s | 101 to 115 s |
| Scans checked in parallel, scores vectorized | 32 to 46 s | 97 to 123 s |

Three runs each, not alternated, on a busy machine. The two changes were not timed apart. The CPU time did not fall, so the gain is from the parallel scans; scoring was only a quarter of the profile. The peak memory is 0.8 GB.

## Second list of the promises

The promises of the API and `docs/` were listed a second time, and compared with the checker's code.

| Promise | Source | Checked in histories by |
|---|---|---|
| An acknowledged write survives a minority's crashes, lost disks and partitions, and a power loss on all nodes | P1, operations | `Durability`, and every read before the read-back |
| No deleted or overwritten row; every committed row is eligible | P2, P3 | `NoStaleRow`, `Eligibility`, `NeverSilentlyOld` |
| W is reported and covers T, also for `NOT_FOUND` | P4 | `Watermark` |
| No silent answer from an old index, also after a restart; `on_lag` is obeyed | P5, indexes | `NeverSilentlyOld`, `Snapshot` |
| A session's watermarks never decrease; tokens work on any node and can be merged | P6 | `MonotonicSession` |
| One snapshot, across shards, batches and changes of the layout; atomic writes | P7, sharding | `Snapshot`, `Eligibility` |
| Own rows, at most once, commit order | P8 to P10 | `OwnWrite`, `AtMostOnce`, `CommitOrder` |
| `strong`, `max_staleness_ms` | API | `StrongRead`, `StalenessBound` |
| Refused, `OVERLOADED` and `UNAVAILABLE` writes change nothing | API | `RefusedWrite` |
| Conditions, updates, deletes by filter, scans, counts | API | `Precondition`, `Snapshot`, `CompleteScan` |
| Exact scores; `get` returns the written vector; error codes and fields | API | `Snapshot`, `Contract` |
| Recall@10 of 0.95; rows are found by their own vector | Indexes | `Recall`, and `bench` |
| Unaided recovery; a restart never founds a second cluster | Rejoin, deployment | The read-back from every node; tokens of two clusters do not merge |

[A table of tests](#guarantees-outside-the-checker) covers those that no random history shows. Four promises were in neither place under faults:

| Gap | Change |
|---|---|
| Every write had a `request_id`. Without one, nothing deduplicates a copy that a node sends again on its way to the leader. | Half of the writes with a receipt row have none, and are sent once. A second application breaks `AtMostOnce`, and one after `UNAVAILABLE` breaks `RefusedWrite`. |
| `Dump`, on which backups rest, was tested only under writes. | Every 5 s a dump must equal the model at its watermark. A dump that fails is not judged. |
| The list of collections is gated like any read. | It is read around each drop and creation. |
| No filter was frequent enough for a partial index. | Two filters in seven are one range with a moving bound. |

The last change is not enough at the sizes that brute force allows, because codes under 1 MiB are scanned instead: that takes about 290,000 ids a collection at 64 dimensions. So a build with that limit at 4 KiB and a counter was run once (seed 11004, 158,573 operations, 88 faults). It made over 400 searches through the partial-index path and broke no promise. In an unmodified build, the checker's histories probably reach no partial index.

Still unchecked in histories: that `REQUEST_EXPIRED` is given only outside the window, which clock jumps make undecidable, and that `/readyz` agrees with the answers.

## Guarantees outside the checker

| Guarantee | Test |
|---|---|
| A token from the future, from another cluster or beyond a recovered log is refused; an expired `request_id` changes nothing | `failure_cases` |
| A node that is cut off fails `/readyz` and still answers `/v1/status` | `failure_cases` |
| After a majority outage the cluster waits for the missing member until the operator proceeds | `failure_cases` |
| A restart loads the saved index; a default server refuses fault injection | `failure_cases` |
| An own row is returned from a shard that the search does not ask | `failure_cases` |
| Copies of shards forget the rows and the layout that a forced recovery loses | `failure_cases` |
| A copy is removed only after its replacement serves; failures, hot shards, drift and lack of memory change the map as documented | `cargo test -p tidegate-shard planner` |
| A missing shard gives `NOT_READY` and is named; an index node passes other requests on | `cargo test -p tidegate-server sharding` |
| Filters and deletes by filter on values of every type | `cargo test -p tidegate-filter -p tidegate-index` |
| A backup under writes is one snapshot; increments and interrupted backups restore the last state | `cargo test -p tidegate --test commands`. For S3, put SeaweedFS's `weed` on `PATH` and add `-- --ignored s3`. |
| Limits, error messages, API keys and TLS | `cargo test -p tidegate-server` |

## Tenants

A tenant must behave like a collection of its own, so `--tenants` records each as one, and only the transport knows that they share a collection. Versions are unique across tenants, so the unchanged model
rejects a foreign row, a foreign count and the effect of a foreign write. A model with a tenant in every key would also cover requests across tenants, and was not built.

To see it fail, a proxy replaced the tenant in a fifth of one tenant's HTTP requests of one kind, in runs of 8 s on one node:

| Replaced in | Requests | Result |
|---|--:|---|
| None | 0 | Passed |
| `count` | 1 | 1 violation of `Snapshot` |
| `search` | 35 | 30 violations, among them `Contract` and `Eligibility` |
| `write` | 27 | Violations of `OwnWrite`, `Precondition` and `Snapshot` |

With scoped keys, three replicas passed 11 crashes, pauses and partitions, and three replicas of two shards passed a crash, a pause and four changes of the shard map.
