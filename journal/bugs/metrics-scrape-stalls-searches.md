# Bug: with many collections, a scrape of `/metrics` stalls searches

Status: fixed

Found in release 0.3.0 by an independent tester (a model).
With 10,000 collections, a scrape has 4.9 MB. A concurrent search waited 110 to 150 ms, against 1 ms with 100 collections. `/v1/status` took 43 ms.

**Cause.** `crates/server/src/http/monitoring.rs` encodes the response on the I/O thread.

**Fix.** Both responses are built on the compute pool.

**Tests.** `large_changes_and_monitoring_are_encoded_on_the_unpaced_pool`.
`benchmarks/faults/isolation.py --scraped-collections` measures the latency.
