# Bug: large batches and bulk writes of long rows make other searches on shards fail

Status: open

Found by a developer (a model) who [reproduced the documented limits](../decisions/system/admitted-limits-0.3.md). Two shards had 10,000 searches/s while 32 clients repeated a request to another collection.

| Request | Other requests that failed |
|---|---|
| 256 searches for 10 hits; three nodes share 2 cores, at 5,000 searches/s | About 30% |
| 400 upserts of 60 KB, paced; 2 cores for each node | Up to 83% in a second |
| 10,000 short upserts, paced; three nodes share 4 cores | Up to 54% in a second |

The errors are `OVERLOADED`, `NOT_READY` and `UNAVAILABLE`.

**Cause.** A batch's subqueries now [run at a low priority](large-k-batches-fail-sharded-searches.md), which helps most at 1,000 hits. But they are still
decoded, answered and merged at the priority of ordinary requests, and with a small `k` there are up to 8,192 at once.

Pacing admits 250 MB/s of long rows, while a copy pulls 1 MiB at a time. Searches got `NOT_READY` at about 80 MB/s. The log node also spends up to half a core on reading the uploads.

**Why it stayed open.** These attempts for long rows ran on an overloaded machine, at 5,000 searches/s, and were dropped:

| Change | Failed searches, all nodes on 2 cores | With 2 more cores for the log node |
|---|---|---|
| None | 21% to 52% | 1% and 24% |
| A quarter of the paced byte rate | 14% | None, none and 10% |
| A sixteenth | 17% | |
| A quarter, and the log node parses in the idle class | 57% | |

**Later partial fix.** The [scheduler](../decisions/serving/scheduler.md) paces the subqueries, and a coordinator runs at most 512 such searches at once. Long rows had another cause:
their change stream was encoded and sent on the bulk threads, behind the uploads. It no longer is.

**Why it is open.** With three nodes on two cores, beside the batches, 0, 0, 0.9% and 2.0% of the requests still failed in four runs; beside long rows, 0, 0.6%, 1.3% and 1.6%.
Each node claims its minimum share of both cores, and a coordinator's decoding and merging are not paced.

**A later analysis, without a fix.** A developer (a model) counted requests and each thread's CPU time on the release build of 07addaee, with the scripts' workloads.

- The searches and writes alone take about 1.2 of the two cores. The batches raise that to between 1.5 and 1.85, and nearly all failures are `OVERLOADED` from a coordinator. Nothing hung.
- A coordinator spends 0.10 to 0.15 cores, unpaced, on the batches, even when they complete only about 200 subqueries a second. By reading, the likely cause is that each of
  up to 1,024 waiting subqueries checks its node every 18 ms. A longer interval for bulk subqueries is the next attempt. It was not built.
- The scripts mix two routes. `is_settled` can precede the first ready index node in the status by over 0.1 s, and a Rust client that connects then sends its searches
  to the log node for 5 s. In one traced run, all failures fell into that time. But a client that knew the index nodes also had failures, in three of six runs.
- No change could be judged: other programs shared the cores, and one of two runs without costly requests failed 1.9%. With no idle time left on the cores, up to 40% failed.

**Tests.** `small_k_batches_fail_sharded_searches.py` and `long_rows_fail_sharded_searches.py` in `tests/known_bugs/timing_dependent`, expected to fail.
The partial fix has `all_bulk_batches_of_a_coordinator_share_one_limit`, `large_changes_and_monitoring_are_encoded_on_the_unpaced_pool`.
`benchmarks/faults/isolation.py --shards 2` measures the latency.
