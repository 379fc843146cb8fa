# Journal

One entry for each design decision: the problem, the options with their numbers, and what failed.
Current figures are in [docs/benchmarks.md](../docs/benchmarks.md).

## The system as a whole

- [The baseline](baseline.md)
- [Runs on separate machines](cluster-runs.md)
- [What the correctness fixes of 0.2.0 cost](correctness-cost.md)
- [Cluster versions](cluster-versions.md)

## Log

- [The replicated log](log.md)
- [Write latency and throughput](write-latency.md)
- [One write admission rule](write-admission.md)
- [Spreading large entries over many links](striped-replication.md)
- [Replacing a lost leader in 60 ms](fast-failover.md)
- [Replacing a slow leader](slow-leader.md)
- [What the log assumes of openraft and the file system](log-audit.md)
- [Commit timestamps and freshness](timestamps.md)
- [Recovering from a clock jump](clock-jumps.md)
- [The rejoin rule](rejoin.md)
- [Checking the rejoin rule](rejoin-model.md)
- [Restarting while a member is down](flush-record.md)

## Rows

- [The row store](row-store.md)
- [Checksums of replicas and shard copies](checksums.md)
- [The memory of a whole node](memory.md)
- [Checkpoints, and vectors on disk](checkpoints.md)
- [Import, export, backup and restore](import-export.md)
- [An atomic restore](atomic-restore.md)
- [Keeping attributes unchanged](attribute-text.md)

## Indexes

- [The index pipeline: tail, watermarks and catch-up](index-pipeline.md)
- [The graph index](graph.md)
- [The partitioned index](partitioned-index.md)
- [Bulk load](bulk-load.md)
- [Searching the partitioned index](partitioned-search.md)
- [The cost of a search in the serving process](search-in-process.md)
- [Fewer lines a search: stopping, vacancies and page walks](search-stopping.md)
- [Choosing the default index, and comparing it with other libraries](index-comparison.md)
- [Recall calibration](recall-calibration.md)
- [Calibrating in small steps](continual-calibration.md)
- [One stopping rule for every k and filter](stopping-rule.md)
- [Trained lists, and a scan with no work for each list](trained-lists.md)
- [Short rows under `dot`, tiny vectors, and exact kernel tests](index-edge-cases.md)
- [What a replica share still costs in the index](index-share.md)
- [Filters](filters.md)
- [Filters that no search has used before](filter-codes.md)
- [Broad filters and conjunctions](filter-columns.md)
- [Comparing UUIDs, date-times and large integers](filter-values.md)
- [Bounding the cost of a filter](filter-cost.md)

## Serving

- [The gate](gate.md)
- [The change stream from log nodes to index nodes](change-stream.md)
- [Placing rows in shards, and choosing the shards to ask](shard-placement.md)
- [The shard map and its planner](shard-map.md)
- [Searching several shards at one watermark](shard-search.md)
- [Packets between log nodes, index nodes and clients](log-node-packets.md)
- [Scaling out to 1,000 machines](scaling.md)
- [One hop: the client routes, and one node answers](one-hop.md)
- [Own rows without a log node](own-row-sketches.md)
- [Boundary rows in several shards, and the number of shards](shard-overlap.md)
- [Lagging replicas: waiting, rerouting, or both](lag-handling.md)
- [Search latency while the leader changes](failover-latency.md)
- [Overload: keeping the queue where it can be seen](overload.md)
- [Removing deleted data from the disks](purge.md)
- [Running out of memory or disk space](space-alarm.md)
- [The time that a restart takes](restart.md)
- [The CPU cost of a request](request-cost.md)
- [A frame as the unit of work](batched-requests.md)
- [One queue for cheap reads, and even I/O threads](read-admission.md)
- [Bounding what a request can cost](request-limits.md)
- [Keeping costly requests from delaying others](read-isolation.md)
- [Deleted counts, and staging costly writes](staged-writes.md)
- [Security defaults](security.md)

## Clients

- [Routing reads in the client](client-routing.md)
- [One hedge rule](hedging.md)
- [Coalescing requests into frames](client-coalescing.md)
- [One rule for the size of frames](frame-batching.md)
- [The Python client](python-client.md)
- [The Python client across `fork`](python-fork.md)

## Verification

- [The load generator](load-generator.md)
- [The history checker](history-checker.md)
- [Fault testing](fault-testing.md)
- [Design review, and what the code assumes of its libraries](design-review.md)
- [Review of the interfaces: commands, transfers, credentials and clients](interface-review.md)
