# Bug: under a CPU quota, long reads delay cheap searches

Status: fixed

Found in release 0.3.0 by an independent tester (a model).
These are the p99 latencies of 1,200 cheap searches/s on two cores. The quota was emulated with SIGSTOP in periods of 100 ms; no real cgroup was tried.

| Quota | Alone | Beside four clients with exact batches |
|---|---|---|
| None | 1 to 7 ms | 3 to 28 ms |
| 1 core | 11 ms | 18 to 19 ms |
| 0.5 core | 1 to 4 ms | 61 to 63 ms |

**Cause.** `crates/core/src/priority.rs` relies on the idle scheduling class. Such threads still use the quota, and then all threads are throttled.

**Fix.** The [scheduler](../decisions/serving/scheduler.md) reads the quota, and paces bulk work to what the other threads leave of it.

**Tests.** `no_period_exhausts_a_quota_and_most_of_it_is_used`, `the_lowest_quota_of_a_version_2_hierarchy_applies`.
`benchmarks/faults/isolation.py --cpu-quota` measures the latency.
