# Journal

`decisions/` has one entry for each design decision: the problem, the options with their numbers,
and what failed. An entry that was replaced, even in part, starts with `Status: superseded`.
`bugs/` has one entry for each bug, which starts with `Status: open` until the bug is fixed.
Current figures are in [docs/benchmarks.md](../docs/benchmarks.md).

`python3 .ci/index_journal.py` writes this page.

## Clients

- [Clients that do not know their fleet](decisions/clients/adaptive-subsets.md)
- [Coalescing requests into frames](decisions/clients/client-coalescing.md) (superseded)
- [Routing reads in the client](decisions/clients/client-routing.md) (superseded)
- [One rule for the size of frames](decisions/clients/frame-batching.md)
- [One hedge rule](decisions/clients/hedging.md)
- [The Python client](decisions/clients/python-client.md)
- [The Python client across `fork`](decisions/clients/python-fork.md)
- [Lists of tokens](decisions/clients/token-lists.md)
- [The TypeScript client](decisions/clients/typescript-client.md)

## Indexes

- [Building in bulk, and training a load by areas](decisions/indexes/bulk-build.md)
- [Bulk load](decisions/indexes/bulk-load.md) (superseded)
- [A search of a cold table scores fewer candidates](decisions/indexes/candidate-reads.md) (superseded)
- [Calibrating in small steps](decisions/indexes/continual-calibration.md) (superseded)
- [Filters that no search has used before](decisions/indexes/filter-codes.md)
- [Broad filters and conjunctions](decisions/indexes/filter-columns.md)
- [Bounding the cost of a filter](decisions/indexes/filter-cost.md)
- [Filter structures after a restart](decisions/indexes/filter-images.md)
- [Comparing UUIDs, date-times and large integers](decisions/indexes/filter-values.md)
- [Filters](decisions/indexes/filters.md)
- [Searches right after a bulk load](decisions/indexes/first-models.md)
- [The graph index](decisions/indexes/graph.md) (superseded)
- [Grouped searches](decisions/indexes/grouping.md)
- [Choosing the default index, and comparing it with other libraries](decisions/indexes/index-comparison.md) (superseded)
- [Short rows under `dot`, tiny vectors, and exact kernel tests](decisions/indexes/index-edge-cases.md) (superseded)
- [Index images](decisions/indexes/index-images.md) (superseded)
- [The index pipeline: tail, watermarks and catch-up](decisions/indexes/index-pipeline.md) (superseded)
- [What a replica share still costs in the index](decisions/indexes/index-share.md) (superseded)
- [Why a streamed tree scans more than a built one](decisions/indexes/long-lists.md)
- [A margin for filters, a large k and models of few samples](decisions/indexes/margin-for-few-samples.md)
- [Nested paths in filters](decisions/indexes/nested-paths.md)
- [Outliers have an index of their own, and the graph is removed](decisions/indexes/outliers.md)
- [A search touches fewer pages, and what a replica share still costs](decisions/indexes/page-walks.md)
- [The partitioned index](decisions/indexes/partitioned-index.md) (superseded)
- [Searching the partitioned index](decisions/indexes/partitioned-search.md) (superseded)
- [A search continues until few misses are predicted](decisions/indexes/predicted-misses.md)
- [Centroids and entries in a learned subspace](decisions/indexes/projected-codes.md)
- [Recall of each kind of search in mixed traffic](decisions/indexes/recall-by-kind-of-search.md)
- [Recall calibration](decisions/indexes/recall-calibration.md) (superseded)
- [Training one region at a time](decisions/indexes/regional-training.md) (superseded)
- [Fewer instructions and cache misses in a search](decisions/indexes/scan-instructions.md)
- [The cost of a search under the rule of predicted misses](decisions/indexes/search-cost.md)
- [The cost of a search in the serving process](decisions/indexes/search-in-process.md) (superseded)
- [Fewer lines a search: stopping, vacancies and page walks](decisions/indexes/search-stopping.md) (superseded)
- [One stopping rule for every k and filter](decisions/indexes/stopping-rule.md) (superseded)
- [Keeping the tail cheap, and the indexer ahead of the writes](decisions/indexes/tail-and-lag.md)
- [A vector index for each tenant](decisions/indexes/tenant-vectors.md)
- [Trained lists, and a scan with no work for each list](decisions/indexes/trained-lists.md) (superseded)

## Log

- [Recovering from a clock jump](decisions/log/clock-jumps.md)
- [Delayed writes without a `request_id`](decisions/log/delayed-writes.md) (superseded)
- [The interval between log entries](decisions/log/entry-pacing.md) (superseded)
- [Epochs form a tree, and their numbers decide nothing](decisions/log/epoch-branches.md) (superseded)
- [Replacing a lost leader in 60 ms](decisions/log/fast-failover.md)
- [Restarting while a member is down](decisions/log/flush-record.md)
- [Which lagging indexes delay writes](decisions/log/index-backpressure.md)
- [Preconditions that the leader checks](decisions/log/leader-preconditions.md)
- [What the log assumes of openraft and the file system](decisions/log/log-audit.md)
- [The replicated log](decisions/log/log.md) (superseded)
- [One invariant for all membership changes](decisions/log/membership-witnesses.md)
- [Continuing with a minority](decisions/log/minority-recovery.md)
- [Stalled disks, and timeouts from measured round trips](decisions/log/peer-health.md)
- [Checking the rejoin rule](decisions/log/rejoin-model.md)
- [The rejoin rule](decisions/log/rejoin.md) (superseded)
- [A write must have a `request_id`](decisions/log/required-request-id.md)
- [Rejoining while voters are silent](decisions/log/silent-voters.md)
- [Replacing a slow leader](decisions/log/slow-leader.md)
- [Standbys, and the replacement of a lost voter](decisions/log/standbys.md)
- [Spreading large entries over many links](decisions/log/striped-replication.md)
- [Commit timestamps and freshness](decisions/log/timestamps.md)
- [The Raft term in tokens](decisions/log/token-terms.md)
- [One write admission rule](decisions/log/write-admission.md)
- [What each batching delay of a write buys](decisions/log/write-delays.md)
- [Write latency and throughput](decisions/log/write-latency.md)

## Rows

- [Aliases, and conditions on another collection](decisions/rows/aliases.md)
- [An atomic restore](decisions/rows/atomic-restore.md)
- [Keeping attributes unchanged](decisions/rows/attribute-text.md)
- [Keeping checkpoints from delaying the log](decisions/rows/checkpoint-pacing.md)
- [Checkpoints, and vectors on disk](decisions/rows/checkpoints.md) (superseded)
- [Checksums of replicas and shard copies](decisions/rows/checksums.md)
- [A read that needs the disk keeps a thread, and reads its rows in batches](decisions/rows/cold-reads.md) (superseded)
- [A cold search waits for the disk on its worker](decisions/rows/cold-search-cost.md)
- [Repairing a damaged record](decisions/rows/damaged-records.md)
- [A row in the log states its vector type](decisions/rows/float16.md)
- [Import, export, backup and restore](decisions/rows/import-export.md)
- [A backup resumes by writing an increment of itself](decisions/rows/incremental-backups.md)
- [The memory of a whole node](decisions/rows/memory.md)
- [Keeping a purge from delaying the log](decisions/rows/paced-purge.md)
- [Removing deleted data from the disks](decisions/rows/purge.md) (superseded)
- [Record files](decisions/rows/record-files.md)
- [The leader recognizes every repeat, and a quorum confirms its result](decisions/rows/repeated-requests.md)
- [The time that a restart takes](decisions/rows/restart.md) (superseded)
- [The row store](decisions/rows/row-store.md)
- [S3 requests are retried by the command, and a completion is checked against the object](decisions/rows/s3-transfers.md)
- [Slots have a type, and vectors are scored and read in batches](decisions/rows/slots-and-vector-access.md)
- [State transfer](decisions/rows/state-transfer.md)

## Serving

- [A frame as the unit of work](decisions/serving/batched-requests.md)
- [The CPU outside the index](decisions/serving/cost-outside-the-index.md)
- [Search latency while the leader changes](decisions/serving/failover-latency.md) (superseded)
- [The gate](decisions/serving/gate.md)
- [The cost of plain HTTP](decisions/serving/http-cost.md)
- [Limits of a key, and shares for the tenants of one key](decisions/serving/key-limits.md)
- [Lagging replicas: waiting, rerouting, or both](decisions/serving/lag-handling.md)
- [A write counts its deletes before it applies them](decisions/serving/max-deleted-count.md)
- [Overload: keeping the queue where it can be seen](decisions/serving/overload.md) (superseded)
- [One queue for cheap reads, and even I/O threads](decisions/serving/read-admission.md) (superseded)
- [Keeping costly requests from delaying others](decisions/serving/read-isolation.md) (superseded)
- [A node rereads its seeds and its certificate](decisions/serving/reloading.md)
- [The CPU cost of a request](decisions/serving/request-cost.md) (superseded)
- [Bounding what a request can cost](decisions/serving/request-limits.md)
- [One scheduler, with shares instead of the idle class](decisions/serving/scheduler.md)
- [Security defaults](decisions/serving/security.md)
- [Running out of memory or disk space](decisions/serving/space-alarm.md)
- [Deleted counts, and staging costly writes](decisions/serving/staged-writes.md)
- [API keys in the log, with collections and scopes](decisions/serving/stored-keys.md)
- [A tenant's ids, translated at the API's boundary](decisions/serving/tenant-ids.md)
- [Text rows on twelve machines](decisions/serving/twelve-machines-text.md)
- [The full load on twelve machines](decisions/serving/twelve-machines.md)
- [Why searches of text rows waited beside idle cores](decisions/serving/why-requests-wait.md)

## Shards

- [The change stream from log nodes to index nodes](decisions/shards/change-stream.md) (superseded)
- [Rows that every shard stores](decisions/shards/hub-rows.md)
- [Scaling with the number of machines](decisions/shards/linear-scaling.md)
- [Packets between log nodes, index nodes and clients](decisions/shards/log-node-packets.md) (superseded)
- [Few shards, many copies](decisions/shards/many-copies.md)
- [One hop: the client routes, and one node answers](decisions/shards/one-hop.md)
- [One ranking and one path for every search](decisions/shards/one-search-path.md)
- [Own rows without a log node](decisions/shards/own-row-sketches.md)
- [Scaling out to 1,000 machines](decisions/shards/scaling.md) (superseded)
- [The shard map and its planner](decisions/shards/shard-map.md) (superseded)
- [Boundary rows in several shards, and the number of shards](decisions/shards/shard-overlap.md) (superseded)
- [Placing rows in shards, and choosing the shards to ask](decisions/shards/shard-placement.md)
- [Searching several shards at one watermark](decisions/shards/shard-search.md) (superseded)

## System

- [Reproducing the limits that were documented after failing runs](decisions/system/admitted-limits-0.3.md)
- [The limits that the manual admits in 0.4.0](decisions/system/admitted-limits-0.4.md)
- [The baseline](decisions/system/baseline.md)
- [Runs on separate machines](decisions/system/cluster-runs.md)
- [Cluster version 5: tagged commands, and no running version 3](decisions/system/cluster-version-5.md)
- [Cluster versions](decisions/system/cluster-versions.md) (superseded)
- [What the correctness fixes of 0.3.0 cost](decisions/system/correctness-cost-0.3.md)
- [What the last fixes of 0.4.0 cost](decisions/system/correctness-cost-0.4.md)
- [What the correctness fixes of 0.2.0 cost](decisions/system/correctness-cost.md)
- [Measurements of releases 0.1 to 0.3](decisions/system/earlier-measurements.md)
- [Index libraries and first trials](decisions/system/first-trials.md)
- [Kubernetes manifests: a marker for the init Job, and the host's shared memory](decisions/system/kubernetes-manifests.md)
- [The stand-ins for 200M × 768](decisions/system/real-size.md)
- [Measurements that newer runs replaced](decisions/system/replaced-measurements.md)
- [What the seams and the fixes after 0.3.0 cost](decisions/system/seam-cost.md)
- [Tagged fields in stored records](decisions/system/tagged-formats.md)
- [Where the time goes in release 0.4.0](decisions/system/time-breakdown-0.4.md)
- [Where the time goes after the bulk build and the fair queue](decisions/system/time-breakdown-bulk-build.md)
- [Where the time goes](decisions/system/time-breakdown.md)
- [A rolling upgrade starts from cluster version 3](decisions/system/upgrade-paths.md) (superseded)

## Text

- [Own postings instead of tantivy](decisions/text/engine.md)
- [Hybrid ranking](decisions/text/hybrid-ranking.md)
- [Cached statistics, and seeks that a filter drives](decisions/text/statistics-and-filters.md)
- [A range of each segment for each tenant](decisions/text/tenants.md)
- [The tokenizer](decisions/text/tokenizer.md)

## Verification

- [Review of the tests that the redesigns changed](decisions/verification/changed-tests.md)
- [Leads on clients and files](decisions/verification/client-and-file-leads.md)
- [Design review, and what the code assumes of its libraries](decisions/verification/design-review.md)
- [Memberships, reboots and vacuous passes in the fault runner](decisions/verification/fault-runner-memberships.md)
- [Fault testing](decisions/verification/fault-testing.md)
- [Generated records, and a load generator for 200M rows](decisions/verification/generated-records.md)
- [The history checker](decisions/verification/history-checker.md)
- [Review of the interfaces](decisions/verification/interface-review.md)
- [Tests that failed now and then](decisions/verification/intermittent-tests.md)
- [The load generator](decisions/verification/load-generator.md)
- [Following the manual as a new operator](decisions/verification/manual-trial.md)
- [Faults that need an operator](decisions/verification/operator-faults.md)
- [Running the stages of CI side by side](decisions/verification/parallel-ci.md)
- [The promises of release 0.4.0, checked independently](decisions/verification/promise-check-0.4.md)
- [Promises that 0.4.0 adds](decisions/verification/promises-0.4.md)
- [An independent check before release 0.4.0](decisions/verification/release-check-0.4.md)
- [The testers' reproductions before the release of 0.4.0](decisions/verification/reproductions-0.4-final.md)
- [The testers' reproductions on release 0.4.0](decisions/verification/reproductions-0.4.md)
- [An attempt to break the fixes of lost data and wrong answers](decisions/verification/section-a-check.md)
- [Three tests that failed under overload](decisions/verification/tests-under-overload.md)
- [Generated rows that are as hard as text embeddings](decisions/verification/text-like-rows.md)
- [Checks that could not fail, and missing assertions](decisions/verification/vacuous-checks.md)

## Open bugs

- [Of many concurrent large deletes by filter, none commits](bugs/concurrent-filter-deletes-all-time-out.md)
- [Large batches and bulk writes of long rows make other searches on shards fail](bugs/costly-requests-fail-sharded-searches.md)
- [One count was too high by one](bugs/count-off-by-one.md)
- [A damaged vector that no peer has blocks all new shard copies](bugs/damaged-vector-blocks-shard-copies.md)
- [A load that waits for the disk doubles the memory of the vector index](bugs/disk-bound-load-doubles-index-memory.md)
- [Under `dot`, too many searches between clusters have a recall under 0.5](bugs/dot-mixtures-have-low-recall.md)
- [Just after an emptied node has rejoined, two intact nodes cannot restart alone](bugs/emptied-node-confirms-peers-late.md)
- [A replica refills if a delete by filter needs a damaged string that its peers have deleted](bugs/filter-delete-refills-damaged-replica.md)
- [A tenant's hybrid searches are slow after a large load](bugs/hybrid-searches-slow-after-tenant-load.md)
- [A restarted index node does not join a new cluster while a seed is silent](bugs/index-node-never-joins-restored-cluster.md)
- [A key that searches many tenants delays other keys](bugs/key-with-many-tenants-delays-other-keys.md)
- [A kill during a delete by filter can still leave a single node with a load mismatch](bugs/killed-filter-delete-needs-damaged-row.md)
- [Batches with a `k` of 1,000 make other searches on shards fail](bugs/large-k-batches-fail-sharded-searches.md)
- [A late change of an alias, a key or a collection without a `request_id` undoes a later one](bugs/late-change-without-request-id.md)
- [The leader repeats a large append to a follower that refuses it](bugs/leader-repeats-large-append.md)
- [A key with a long scope value blocks the log on a row that no replica has intact](bugs/long-scope-value-blocks-log.md)
- [After a fork without Python's hooks, a child with an inherited Python client can hang](bugs/native-fork-hangs-python-worker.md)
- [A search among many near-duplicates is slow](bugs/near-duplicates-make-searches-slow.md)
- [Queries of pure noise are slow in large tenants](bugs/noise-queries-are-slow-in-large-tenants.md)
- [Ordinary batches on shards stall during a rebuild](bugs/ordinary-batches-stall-during-rebuild.md)
- [Two revisions of one data frame are refused in one command](bugs/parquet-revisions-refused.md)
- [The replay over a placeholder silently undid confirmed writes of other rows](bugs/placeholder-replay-drops-confirmed-write.md)
- [31: with one member of three down, a reboot of another stops the cluster](bugs/reboot-with-member-down-stops-majority.md)
- [A record whose change keeps its CRC-32 is served](bugs/record-with-colliding-crc-is-served.md)
- [A refilling replica accepts an update of a row that no peer has intact, which blocks the log](bugs/refilling-node-logs-update-of-lost-row.md)
- [A repeat in another process reports a refused key for a write that applied](bugs/repeat-in-other-process-reports-not-applied.md)
- [A rolled-back founder with one peer waits for an entry that never committed](bugs/rolled-back-founder-of-two-waits.md)
- [An export or backup failed on a link of under 1 MiB in 60 s](bugs/slow-link-fails-export.md)
- [A new collection blocks the requests of an index node whose disk stalls](bugs/stalled-disk-blocks-index-node.md)
- [Some searches within tight groups of rows have a low recall](bugs/tight-groups-have-low-recall.md)
- [Two groups can continue after a recovery that accepts data loss](bugs/two-groups-continue-after-recovery.md)
- [A returning member is stopped for a write that was never acknowledged](bugs/unacknowledged-write-stops-returning-member.md)

## Fixed bugs

- [A sharded search keeps running after its caller has left](bugs/abandoned-search-runs-on-shards.md)
- [Accepting a load mismatch during the replay lost confirmed writes](bugs/acceptance-during-replay-loses-writes.md)
- [Accepting a loss on a sole voter kept the tokens of lost writes valid](bugs/accepted-loss-keeps-lost-tokens.md)
- [A delayed staged write undoes a change that follows its last part](bugs/accepted-part-hides-delay.md)
- [`member add` had no joint entry, so one lost disk could lose acknowledged writes](bugs/addition-without-joint-entry-loses-write.md)
- [An administrative request through an index node never ended if its log node fell silent](bugs/admin-request-hangs-on-index-node.md)
- [One delete with over 1,024 array equalities stopped all replicas](bugs/array-delete-filter-stops-all-replicas.md)
- [An overestimate of arrays blocked the first layout](bugs/array-estimate-blocks-first-layout.md)
- [An overestimate of arrays kept a spare from rebuilding a lost shard](bugs/array-estimate-blocks-repair.md)
- [Four batches with long arrays in their filters abort a node that holds one row](bugs/array-filters-exhaust-memory.md)
- [Equality with a float32 array counts as two conditions](bugs/array-operands-exceed-condition-limit.md)
- [Polars series and tables were refused as values](bugs/array-protocol-values-refused.md)
- [Arrow and masked arrays lost time zones and nulls](bugs/arrow-array-values-change.md)
- [An Arrow `date64` operand missed stored midnights](bugs/arrow-date64-operand-misses-midnight.md)
- [21: one small update of wide rows aborted every replica](bugs/attribute-update-exhausts-memory.md)
- [107: times, nullable integers and dataclasses were stored changed](bugs/attribute-values-change.md)
- [A backup succeeded although its node was divergent or disputed](bugs/backup-continues-after-divergence.md)
- [`backup` and `export` never ended if their node fell silent](bugs/backup-hangs-on-silent-node.md)
- [A backup continued only on the nodes that were members when it began](bugs/backup-misses-new-members.md)
- [`backup --overwrite` replaced a symbolic link and left its target old](bugs/backup-replaces-symbolic-link.md)
- [`backup` and `export` wait 20 s if the first URL is a removed node that still runs](bugs/backup-waits-for-removed-node.md)
- [`backup -` wrote a file named `-`](bugs/backup-writes-file-named-dash.md)
- [41: one batch overloaded an idle sharded cluster](bugs/batch-overloads-idle-cluster.md)
- [Under an rlimit, sequential batches aborted a coordinator](bugs/batch-search-aborts-small-coordinator.md)
- [Recall at `k` 1 was 0.87 for 2,000 searches after other traffic](bugs/best-hit-recall-after-other-traffic.md)
- [A write that other streams kept in its sender restores a deleted row](bugs/blocked-connection-restores-row.md)
- [A write that waits for a blocked forwarding connection restores a deleted row](bugs/blocked-forwarding-restores-row.md)
- [A blocked standard error stops a node](bugs/blocked-stderr-stops-cluster.md)
- [BM25's statistics counted deleted rows](bugs/bm25-counts-deleted-rows.md)
- [100: `bulk_load` raised, and its batches committed afterwards](bugs/bulk-load-commits-after-error.md)
- [A bulk write that a short partition holds in transit restores a deleted row](bugs/bulk-write-passes-short-partition.md)
- [Bulk writes to many collections made searches fail](bugs/bulk-writes-to-many-collections-add-up.md)
- [Another busy process starves a node's costly requests](bugs/busy-machine-starves-costly-requests.md)
- [Cancelled reads counted as server failures](bugs/cancelled-reads-fire-failure-alert.md)
- [Searches missed a new row near the mean of all rows](bugs/central-row-missed-after-write.md)
- [A revived membership that makes its own change is not stopped](bugs/changed-fork-is-never-stopped.md)
- [After the queries change at equal distances, searches miss rare outliers](bugs/changed-queries-miss-rare-outliers.md)
- [A node that changed its role kept the other role's rows, and `purge` succeeded](bugs/changed-role-keeps-deleted-rows.md)
- [A checkpoint that met a damaged record stopped a single node](bugs/checkpoint-waits-for-damaged-row.md)
- [8: a running client moved to another cluster at one of its seed addresses](bugs/client-mixes-two-clusters.md)
- [66: a clock jump removed the session's fresh note from its token](bugs/clock-jump-drops-own-rows.md)
- [An abandoned epoch from a fast clock stopped the healthy majority](bugs/clock-reset-reverses-recovery-epochs.md)
- [`cluster up --replicas 1` could not grow](bugs/cluster-up-cannot-grow.md)
- [`cluster up` waited forever for a member that does not vote](bugs/cluster-up-counts-learners.md)
- [`cluster up` exited if a node was killed before the founding](bugs/cluster-up-exits-when-founder-is-killed.md)
- [39: `cluster up` hung after two founders were replaced](bugs/cluster-up-hangs-after-replace.md)
- [`cluster up` waits for a seed without naming it](bugs/cluster-up-hides-awaited-seed.md)
- [`cluster up` stopped a serving majority when one node died during a restart](bugs/cluster-up-stops-after-early-death.md)
- [`cluster up` keeps waiting after a voter's exit has left no quorum](bugs/cluster-up-waits-without-quorum.md)
- [The collection limit ignored acknowledged deletions and first results](bugs/collection-limit-ignores-token-and-repeat.md)
- [61: ids with colliding hashes slowed all writes](bugs/colliding-ids-slow-writes.md)
- [Commands stayed with a first URL that had no leader](bugs/commands-stay-with-leaderless-node.md)
- [Concurrent creations could exceed 10,000 collections](bugs/concurrent-creations-exceed-collection-limit.md)
- [Concurrent creations stalled a leader with many collections](bugs/concurrent-creations-stall-leader.md)
- [Concurrent deletes by filter abort all replicas, and again when they replay the log](bugs/concurrent-filter-deletes-abort-all-replicas.md)
- [`read_watermark` misses a concurrent delete by filter](bugs/concurrent-filter-passes-read-watermark.md)
- [Concurrent updates that add attributes to the same rows time out](bugs/concurrent-growing-updates-time-out.md)
- [85: concurrent `.npy` imports overwrote each other's rows](bugs/concurrent-npy-imports-overwrite.md)
- [An index saved during a `rebuild` request counted as its result](bugs/concurrent-save-cancels-rebuild.md)
- [A connection refused deletes after the cluster version had risen](bugs/connection-keeps-old-cluster-version.md)
- [With a limit of 256 open files, idle clients stop all voters](bugs/connections-exhaust-file-descriptors.md)
- [Shard copies pulled from a fork, and skipped the cluster's deletes](bugs/copies-follow-fork.md)
- [`score_threshold: 1` dropped identical vectors under `cosine`](bugs/cosine-of-identical-vector-below-one.md)
- [A count or scan runs for seconds past its timeout_ms](bugs/count-ignores-timeout.md)
- [Under a CPU quota, long reads delay cheap searches](bugs/cpu-quota-defeats-idle-priority.md)
- [After a restart, BM25's statistics count some rows twice](bugs/crash-counts-rows-twice-in-bm25.md)
- [A power loss just after an upgrade made all members wait for a removed seed](bugs/crash-forgets-removed-seeds.md)
- [An aligned CSV file keeps its padding](bugs/csv-aligned-quoted-vectors.md)
- [A valid CSV file was refused for citations in its text](bugs/csv-citations-refused.md)
- [A CSV column with a comma in every number became text](bugs/csv-decimal-commas-become-text.md)
- [89: the CSV id `17.0` duplicated row `17`](bugs/csv-float-id.md)
- [97: the byte-order mark of an appended gzip member entered an id](bugs/csv-gzip-append-changes-id.md)
- [Spaces in two column names trimmed all text](bugs/csv-header-spaces-trim-text.md)
- [CSV rows with the missing id `NA` overwrote each other](bugs/csv-missing-ids-merge-rows.md)
- [Padded CSV kept quotes in values and spaces in ids](bugs/csv-padded-cells-change-values.md)
- [A CSV column got a different type in each file of one import](bugs/csv-parts-get-different-types.md)
- [A row that was skipped for its id changed column types](bugs/csv-skipped-id-changes-types.md)
- [92: a skipped CSV row turned the other rows' values into text](bugs/csv-skipped-row-changes-types.md)
- [Stray quotes merge an invalid row with a valid one](bugs/csv-stray-quote-merges-invalid-row.md)
- [Stray quotes merge a comma-separated row that has too few cells](bugs/csv-stray-quote-merges-short-row.md)
- [`--skip-invalid` skipped 889 valid rows between two stray quotes as one](bugs/csv-stray-quotes-skip-valid-rows.md)
- [Whether a CSV cell was trimmed depended on the length of its row's id](bugs/csv-trimming-depends-on-id-length.md)
- [83: a stray quote in CSV dropped rows, with exit status 0](bugs/csv-unclosed-quote-drops-rows.md)
- [A CSV vector with decimal commas got twice its dimension](bugs/csv-vector-with-decimal-commas-is-split.md)
- [After Ctrl-C on `backup`, `export` or `restore`, a shell script continued](bugs/ctrl-c-on-backup-continues-shell-script.md)
- [Ctrl-C on `cluster up` made the nodes skip their shutdown](bugs/ctrl-c-skips-graceful-shutdown.md)
- [The check for a cut-off node miscounted the quorum](bugs/cut-off-check-miscounts-quorum.md)
- [An index node needed a second for each log node to detect its cutoff](bugs/cut-off-index-node-refuses-late.md)
- [An index that reads a damaged record of a deleted row stops its node](bugs/damaged-deleted-row-stops-node.md)
- [A replica with a load mismatch never finishes a state transfer](bugs/damaged-file-blocks-state-transfer.md)
- [A member refused to start if its member history was damaged with its log](bugs/damaged-history-blocks-refill.md)
- [One damaged record on the only disk blocked the recovery for good](bugs/damaged-record-blocks-refill.md)
- [One damaged record stops a single node for good](bugs/damaged-record-stops-single-node.md)
- [Two replicas with the same damaged row asked each other for it without end](bugs/damaged-replicas-repeat-repairs.md)
- [One damaged row stopped the indexes of all collections](bugs/damaged-row-blocks-all-indexes.md)
- [The refusal of a write that needs a damaged row had no token, and was not final](bugs/damaged-row-refusal-not-final.md)
- [A damaged row that no peer has restarts the log node of a sharded cluster](bugs/damaged-row-restarts-sharded-log-node.md)
- [Python dropped dataclass fields outside `__dict__`](bugs/dataclass-fields-dropped.md)
- [The private fields of a dataclass were stored](bugs/dataclass-private-fields-stored.md)
- [108: a NumPy timestamp killed the client's process](bugs/datetime64-aborts-process.md)
- [Copies on dead index nodes suppressed the memory alarm](bugs/dead-copies-suppress-memory-alarm.md)
- [A delayed write undoes a delete that the leader has not yet applied](bugs/delayed-write-passes-unapplied-delete.md)
- [A delayed write still restored a row after a restart, or behind a partition](bugs/delayed-write-survives-restart.md)
- [34: one `delete_filter` with `$ne` stopped all writes for 4.5 s](bugs/delete-filter-stalls-cluster.md)
- [One delete with many $in lists stalls the cluster for seconds](bugs/delete-filter-with-lists-stalls-cluster.md)
- [The guard of deletes passes some short filters that every row matches](bugs/delete-guard-passes-short-tautologies.md)
- [Names of deleted attributes keep new ones unindexed](bugs/deleted-attribute-names-block-indexing.md)
- [A layout that was deleted as unused could become active](bugs/deleted-layout-becomes-active.md)
- [Deleting the long rows of a collection freed no disk space](bugs/deleted-long-rows-keep-disk.md)
- [The recovered log of a deposed leader made the tokens of lost writes valid](bugs/deposed-leader-log-validates-lost-tokens.md)
- [A purge times out on a leader that is deposed during it](bugs/deposed-leader-never-purges-log.md)
- [Import dropped the column of a directory partitioning](bugs/directory-partition-column-dropped.md)
- [11: a restart ended a checksum dispute, and a damaged row replaced the right one](bugs/dispute-forgotten-spreads-wrong-rows.md)
- [A dispute can outlast the emptying of the wrong replica](bugs/dispute-outlasts-emptied-opponent.md)
- [A dispute with a dead replica stops the intact majority](bugs/dispute-with-dead-replica-stops-majority.md)
- [A replica that was never `divergent` repeats a result from its damaged rows](bugs/disputed-replica-repeats-wrong-result.md)
- [A replica with a wrong row serves it throughout a dispute](bugs/disputed-replica-serves-wrong-row.md)
- [A distant index node refuses every staged write without a `request_id`](bugs/distant-index-node-refuses-staged-writes.md)
- [A diverged node's report stopped a healthy majority](bugs/diverged-report-fences-majority.md)
- [12: a divergent replica served again after each restart](bugs/divergent-node-serves-after-restart.md)
- [A restarted divergent replica was never rebuilt](bugs/divergent-replica-never-rebuilt.md)
- [Under `dot`, a query that is nearly orthogonal to its hits could end early](bugs/dot-features-omit-hit-cosine.md)
- [Under `dot`, a few long rows lowered the recall of filtered searches](bugs/dot-long-rows-end-search-early.md)
- [A delete by `{"customer.id": 7}` left the nested rows](bugs/dotted-filter-misses-nested-rows.md)
- [A doubled quote in one row let stray quotes merge two others](bugs/doubled-quote-allows-merged-rows.md)
- [46: `remove-node` dropped the last ready copy if its replacement died during the drain](bugs/drain-drops-last-ready-copy.md)
- [A drained index node that restarts within 5 s stays leaving](bugs/drained-node-stays-leaving-after-restart.md)
- [The partition `priority=NULL` became a string](bugs/duckdb-null-partition-becomes-text.md)
- [`NOT_FOUND` from `Dump` had no token](bugs/dump-not-found-lacks-token.md)
- [`timeout_ms` limits only the wait of a `Dump`](bugs/dump-timeout-limits-only-the-wait.md)
- [A duplicate that arrives after `purge` puts a deleted row back into the log](bugs/duplicate-after-purge-logs-deleted-row.md)
- [`cluster up` on an emptied directory founded a second database](bugs/emptied-cluster-up-founds-second-database.md)
- [A founder that was emptied after a fork did not rejoin](bugs/emptied-fork-does-not-rejoin.md)
- [1: a founder that refilled its disk elected itself](bugs/emptied-founder-diverges-without-fault.md)
- [5: an emptied first replica without seeds founded a second database](bugs/emptied-founder-starts-second-database.md)
- [An emptied node of 0.2.0 revives an abandoned epoch](bugs/emptied-old-node-revives-abandoned-epoch.md)
- [Python replaced an empty `api_key` by the environment's key](bugs/empty-api-key-uses-environment-key.md)
- [A fully quoted file was refused if an empty line preceded its header](bugs/empty-line-hides-quoted-header.md)
- [An empty `$nin` list passed the guard of deletes, and deleted every row](bugs/empty-nin-deletes-all-rows.md)
- [An empty substitute for a missing member rolled the cluster back silently](bugs/empty-substitute-hides-lost-writes.md)
- [45: one empty collection made a large layout rebuild forever](bugs/endless-relayout-empty-collection.md)
- [44: the leader trained layouts forever with two collections on small index nodes](bugs/endless-training-two-collections.md)
- [`TIDEGATE_ALLOW_PLAINTEXT=false` did not override the file](bugs/environment-cannot-disable-plaintext.md)
- [A code that only an excluded row has displaces the nearest rows of a hybrid search](bugs/excluded-code-displaces-hybrid-hits.md)
- [Recall was 0.2 to 0.4 if a filter excluded the query's large topic](bugs/excluded-topic-recall.md)
- [Exhausted inodes raise no alarm, and stop reads](bugs/exhausted-inodes-stop-reads.md)
- [36: index nodes stayed with a log node that was out of space](bugs/exhausted-log-node-expires-writes.md)
- [From 90% of a node's memory, its alarm outlasts scattered deletes](bugs/exhausted-node-ignores-deletes.md)
- [A connection without stream ids was never replaced](bugs/exhausted-stream-ids-fail-proxied-requests.md)
- [19: writes that expired in the queue leaked its capacity](bugs/expired-writes-block-all-writes.md)
- [96: an export in a directory like `date=…` imported with another attribute](bugs/export-in-dated-directory.md)
- [14: an I/O error in a purge made the store forget request ids](bugs/failed-erasure-drops-request-ids.md)
- [49: a state transfer filled the disk, and the node did not try again](bugs/failed-transfer-fills-disk.md)
- [54: a failing fsync added a log segment each second](bugs/failing-fsync-accumulates-segments.md)
- [The changelog understated how far failovers move commit timestamps](bugs/failovers-accumulate-timestamp-lead.md)
- [`TidegateRequestFailures` counted requests between nodes](bugs/failure-alert-counts-internal-requests.md)
- [The log of a leader with a fast clock made the tokens of lost writes valid](bugs/fast-leader-validates-lost-tokens.md)
- [28: an uncommitted entry of a failed member fenced the two others](bugs/fence-above-surviving-logs.md)
- [Small deletes by filter reserve gigabytes of disk](bugs/filter-deletes-inflate-reserve.md)
- [The recall of a filter that depends on the vectors was sometimes 0.94](bugs/filtered-recall-varies-with-model.md)
- [The leader added a removed member again, as a learner](bugs/finished-addition-restores-removed-member.md)
- [A first layout on index nodes above their memory alarm stopped all upserts](bugs/first-layout-stops-writes.md)
- [The planner refused a repair that fitted](bugs/fitting-repair-is-refused.md)
- [An import of row numbers into a `float16` collection could not be repeated](bugs/float16-npy-import-not-repeatable.md)
- [A float32 array operand got extra elements](bugs/float32-array-operand-changes.md)
- [105: a float32 operand missed equal rows](bugs/float32-filter-misses-rows.md)
- [A follower in a state transfer counted as a healthy voter](bugs/follower-in-transfer-counts-as-voter.md)
- [Another secured cluster at one seed failed requests with `UNAUTHENTICATED`](bugs/foreign-seed-with-keys-fails-requests.md)
- [A committed write raised `INVALID_TOKEN`](bugs/foreign-token-hides-committed-write.md)
- [A fork was forgotten if its marker could not be created](bugs/fork-marker-lost.md)
- [A forked or divergent node still supplied rows on some paths](bugs/forked-node-supplies-rows.md)
- [A forwarded search keeps running after its caller has left](bugs/forwarded-search-survives-disconnect.md)
- [7: nodes forwarded requests to another cluster at a removed member's address](bugs/forwarder-uses-removed-member-url.md)
- [Founding a cluster from restored rows could fail a debug assertion of Raft](bugs/founding-from-rows-fails-assertion.md)
- [A founding that failed once was not retried](bugs/founding-not-retried.md)
- [48: on a disk that another program had filled, deletes freed nothing](bugs/full-disk-deletes-free-nothing.md)
- [A follower with a full disk held each write until its timeout](bugs/full-disk-node-holds-writes.md)
- [55: a full /dev/shm kept a replica out](bugs/full-shared-memory-stops-replica.md)
- [After a recovery under a fast clock, two branches shared an epoch](bugs/future-epoch-makes-recoveries-collide.md)
- [A preloaded gevent worker deadlocked while a replica was down](bugs/gevent-worker-deadlocks.md)
- [Off-topic filtered searches on a graph had a recall of 0.8](bugs/graph-off-topic-filtered-recall.md)
- [On a graph under `l2`, rare off-topic queries miss the recall if norms vary widely](bugs/graph-off-topic-recall-varied-norms.md)
- [81: a rebuilt graph served before it was calibrated](bugs/graph-rebuild-dot-recall.md)
- [On a graph, off-topic recall was 0.8 for some seconds after a large delete](bugs/graph-recall-after-mass-delete.md)
- [On a graph under `l2`, searches missed the shortest rows](bugs/graph-short-rows-lose-edges.md)
- [Plain searches with `k` 5 overloaded a graph](bugs/graph-small-k-overloads.md)
- [On a graph, rare queries between two topics missed the recall](bugs/graph-two-topic-recall.md)
- [A grouped hybrid search omitted the row that was the best by both scores](bugs/grouped-hybrid-ignores-vector-tie.md)
- [Grouped searches with small responses abort their coordinator](bugs/grouped-searches-abort-coordinator.md)
- [127: a single node whose address had changed could not grow](bugs/growth-after-address-change.md)
- [Three founders of six voters revived their membership](bugs/half-of-voters-revive-membership.md)
- [A starting node answers nothing until its rows have loaded](bugs/healthz-silent-while-rows-load.md)
- [The help-desk example kept a lost token after `load`](bugs/helpdesk-load-keeps-lost-token.md)
- [104: the help-desk example overwrote a newer token](bugs/helpdesk-overwrites-newer-token.md)
- [From 85% of a node's memory, its alarm outlasts scattered deletes](bugs/high-memory-alarm-ignores-deletes.md)
- [The history of copies raised the memory alarm](bugs/history-raises-memory-alarm.md)
- [139: HTTP refuses one attribute key that gRPC accepts](bugs/http-refuses-raw-value-key.md)
- [A node with TLS sent its derived admin key to an `http://` seed](bugs/http-seed-exposes-admin-key.md)
- [A hybrid search that was grouped by an array returned too few groups](bugs/hybrid-array-groups-are-too-few.md)
- [A hybrid search omitted its best rows if both rankings tied](bugs/hybrid-double-tie-omits-best-row.md)
- [A hybrid search with `weight` 1 fills a group with rows that lack the query's word](bugs/hybrid-group-keeps-zero-score-rows.md)
- [The rows that filled a group of a hybrid search ignored the text](bugs/hybrid-group-members-ignore-text.md)
- [A hybrid search with `weight` 0 fills a group with rows that are not its nearest](bugs/hybrid-group-skips-nearer-rows.md)
- [A sharded hybrid search fails right after its alias moves to another collection](bugs/hybrid-search-fails-after-collection-switch.md)
- [A sharded hybrid search fails beside a change of `text_attributes`](bugs/hybrid-search-fails-beside-new-text-attributes.md)
- [A hybrid search ignored its vector if over 40 rows tied by text](bugs/hybrid-ties-ignore-vector.md)
- [33: behind a firewall that drops idle flows, each failover stopped writes for 60 s](bugs/idle-flows-delay-failover.md)
- [A node sheds a read although it has no other](bugs/idle-queue-sheds-reads.md)
- [`import` could no longer end a checksum dispute](bugs/import-cannot-end-dispute.md)
- [`import` could not overwrite a row whose record is damaged](bugs/import-cannot-overwrite-damaged-row.md)
- [Rows committed after `import` had exited](bugs/import-commits-after-failure.md)
- [An import fails if its link suddenly slows](bugs/import-fails-after-link-slows.md)
- [An import from a named pipe hung](bugs/import-named-pipe-hangs.md)
- [99: an import over 5 Mbit/s or less failed](bugs/import-slow-uplink-fails.md)
- [Half of a web identity or container configuration selected the role of the machine](bugs/incomplete-credentials-select-machine-role.md)
- [After a return to a machine snapshot, an increment restores undone rows](bugs/increment-after-directory-rollback.md)
- [An increment on a scoped key's backup verifies, but cannot be restored](bugs/increment-on-limited-base-is-unrestorable.md)
- [58: abandoned reads through an index node blocked writes and strong reads](bugs/index-node-abandoned-reads.md)
- [50: an index node's memory alarm outlasts the deletion of 60% of the rows](bugs/index-node-alarm-ignores-deletes.md)
- [A busy index node refuses concurrent large writes without a `request_id`](bugs/index-node-backpressure-refuses-writes.md)
- [An index node ended a running `count` after 1.1 s although it had no `timeout_ms`](bugs/index-node-ends-reads-without-timeout.md)
- [132: one large write left an index node's forwarding at idle priority](bugs/index-node-forwarder-idle-priority.md)
- [An index node's `get` with `on_lag: fail` waited for a silent log node](bugs/index-node-get-waits-on-lag-fail.md)
- [An index node ignores nested paths just after an upgrade](bugs/index-node-ignores-nested-paths-after-upgrade.md)
- [37: after all log nodes were replaced, an index node dialed the old ones](bugs/index-node-keeps-replaced-members.md)
- [131: an index node refused a valid JSON write](bugs/index-node-refuses-valid-json-write.md)
- [An index node repeated an overtaken write until its timeout](bugs/index-node-repeats-overtaken-write.md)
- [After an index node crashed and returned to 0.3.0, no purge removed the files of 0.4.0](bugs/index-node-rollback-keeps-deleted-attributes.md)
- [A single node whose seeds name an index node does not restart](bugs/index-node-seed-blocks-single-node.md)
- [The manual said that no start reads the long vectors](bugs/index-node-start-reads-all-vectors.md)
- [An index node stayed in an abandoned epoch with a higher number](bugs/index-node-stays-in-abandoned-epoch.md)
- [On slow links, index nodes fail every strong search](bugs/index-node-strong-read-fails-on-slow-links.md)
- [59: an index node had no limit on unsent responses](bugs/index-node-unsent-limit.md)
- [130: without a leader, index nodes held requests for their whole timeout](bugs/index-node-waits-without-leader.md)
- [Through an index node, a long write gets `REQUEST_EXPIRED` after an outage](bugs/index-node-write-expires-in-outage.md)
- [A large write through an index node restores a deleted row after a short outage](bugs/index-node-write-passes-short-outage.md)
- [18: a costly write through an index node committed after its caller had left](bugs/index-node-write-survives-disconnect.md)
- [136: a new cluster admitted the old one's index nodes](bugs/index-nodes-of-old-cluster-join-new-map.md)
- [An outage of the index nodes clears their memory alarm, and no copy fits afterwards](bugs/index-outage-clears-memory-alarm.md)
- [A search of the vector index ignored its time slice and its timeout](bugs/index-search-ignores-cancellation.md)
- [`cluster init` founded a second database while seeds were silent](bugs/init-founds-beside-silent-seeds.md)
- [An intact replica that is down during a dispute cannot win it](bugs/intact-replica-cannot-win-dispute.md)
- [A signal's exception during a connect disabled the connection](bugs/interrupted-connect-disables-python-client.md)
- [As the first process of a container, an interrupted `import` died of SIGSEGV](bugs/interrupted-import-crashes-as-pid-1.md)
- [23: a crash during the removal of the leader stopped all elections](bugs/interrupted-leader-removal-deadlocks.md)
- [124: an interrupted `member replace` still removed its member later](bugs/interrupted-replace-continues.md)
- [One binary id that is not UTF-8 ended an import despite `--skip-invalid`](bugs/invalid-binary-id-aborts-import.md)
- [A joining node refused a restore for the cluster version](bugs/joining-node-refuses-restore.md)
- [Concurrent HTTP reads of vectors abort a node](bugs/json-responses-exceed-unsent-limit.md)
- [119: the Python keepalive aborted a slow upload](bugs/keepalive-aborts-slow-upload.md)
- [A write that waited for the verification of its key could restore a deleted row](bugs/key-verification-holds-write.md)
- [20: a caller without a key held node memory through gRPC health](bugs/keyless-grpc-unbounded-memory.md)
- [A reflection call without a key still held 115 MiB](bugs/keyless-reflection-holds-memory.md)
- [After a kill, the previous index kind served](bugs/kill-after-rebuild-restores-old-kind.md)
- [A killed index node skipped a `rebuild` that it had missed](bugs/killed-copy-skips-rebuild.md)
- [A killed export or backup left its rows in a temporary directory](bugs/killed-export-leaves-rows.md)
- [A batch of a killed import overwrites the rows of the repeated import](bugs/killed-import-overwrites-repeat.md)
- [A late batch of a killed import inserts rows that have been deleted since](bugs/killed-import-restores-deleted-row.md)
- [114: one killed worker blocked `bulk_load` in all forked workers](bugs/killed-worker-blocks-bulk-load.md)
- [The backup of the Kubernetes guide failed from 13.4 million rows](bugs/kubernetes-backup-has-no-temporary-directory.md)
- [A lagging node accepted creations beyond 10,000 collections](bugs/lagging-node-exceeds-collection-limit.md)
- [A lagging follower admitted an update that aborted the majority](bugs/lagging-replica-admits-wide-update.md)
- [43: a lagging replica's index nodes never asked other replicas](bugs/lagging-replica-never-fails-over.md)
- [42: with one shard 2 s behind, every search failed](bugs/lagging-shard-fails-all-searches.md)
- [LangChain's time-weighted retriever could not add documents](bugs/langchain-add-refuses-retriever-arguments.md)
- [With an `AsyncSession`, the LangChain store reported writes that it never sent](bugs/langchain-async-session-drops-writes.md)
- [LangChain's `delete` succeeded if the collection of a condition was missing](bugs/langchain-delete-hides-missing-condition-collection.md)
- [112: LangChain's delete ignored `conditions`](bugs/langchain-delete-ignores-conditions.md)
- [LangChain's `add_documents` stored nothing from an iterator](bugs/langchain-drops-document-iterator.md)
- [The LangChain store removed a collection's other text attributes](bugs/langchain-drops-text-attributes.md)
- [LangChain's threshold passed unrelated documents in hybrid mode](bugs/langchain-hybrid-threshold-passes-unrelated.md)
- [LangChain's `add_texts` ignored `session=`](bugs/langchain-ignores-session.md)
- [A LangChain add of over 1 MiB was not atomic](bugs/langchain-large-add-not-atomic.md)
- [A LangChain store failed if another client created its collection first](bugs/langchain-lost-creation-fails.md)
- [110: LangChain's MMR search omitted a row that was being updated](bugs/langchain-mmr-drops-updated-row.md)
- [`session=None` or `filter=None` replaced those of a LangChain retriever](bugs/langchain-none-replaces-retriever-scope.md)
- [The LangChain store can undo a concurrent change of `text_attributes`](bugs/langchain-overwrites-concurrent-text-attributes.md)
- [`add_texts` raised `INVALID_ARGUMENT` after it had stored documents](bugs/langchain-partial-add-reports-not-applied.md)
- [A LangChain delete that had partly applied raised a "did not apply" code](bugs/langchain-partial-delete-reports-not-applied.md)
- [109: LangChain inverted relevance on an `l2` collection](bugs/langchain-relevance-ignores-metric.md)
- [The repeat of a large LangChain delete raised a "did not apply" code](bugs/langchain-repeated-delete-reports-not-applied.md)
- [111: LangChain replaced the id 0](bugs/langchain-replaces-id-zero.md)
- [After a large LangChain add lost its response, the token did not name its rows](bugs/langchain-resolved-add-lacks-own-rows.md)
- [113: LangChain could not add again after `delete_collection`](bugs/langchain-store-never-recreates-collection.md)
- [134: a huge delete or a wide update resets all shard copies](bugs/large-delete-fails-sharded-searches.md)
- [69: searches with a long `$in` list were never sampled](bugs/large-filter-recall.md)
- [62: a filter of large floats blocked an I/O thread](bugs/large-float-filter-blocks-node.md)
- [A large write of the Python client failed the searches of its other sessions](bugs/large-python-write-blocks-other-requests.md)
- [An idle node answers OVERLOADED forever to a large read](bugs/large-response-is-overloaded-forever.md)
- [One write larger than the index nodes' free memory makes them discard their copies](bugs/large-write-discards-index-copies.md)
- [An expired certificate on the leader alone failed `/readyz` on every node](bugs/leader-certificate-stops-shards.md)
- [A write that waits for a query to the leader undoes a later write](bugs/leader-query-hides-blocked-forwarding.md)
- [Replacing the leader stops writes for as long as one follower lags](bugs/leader-replacement-stalls-writes.md)
- [A leader whose entries did not arrive kept leading](bugs/leader-that-cannot-replicate-keeps-leading.md)
- [After a reboot, a single node waited for an entry that only its learner had](bugs/learner-blocks-sole-voter-after-reboot.md)
- [A learner disabled the guard for damaged rows of a single node](bugs/learner-disables-damaged-row-guard.md)
- [A learner's log hid the loss on a majority](bugs/learner-hides-shortened-majority.md)
- [`proceed-without` lost a write that a running learner had](bugs/learner-makes-returning-member-drop-write.md)
- [A removed voter counted as a reporter of a partial rejoin](bugs/leaving-voter-counts-as-reporter.md)
- [An increment by a key with fewer collections dropped the others from its chain](bugs/limited-key-increment-drops-collections.md)
- [A node deleted other files in a linked index directory](bugs/linked-index-directory-loses-other-files.md)
- [A load mismatch hides a dispute, and a wrong row replaces the intact copies](bugs/load-mismatch-hides-dispute.md)
- [A load mismatch goes unnoticed in a row with a long vector or string](bugs/load-mismatch-missed-for-rows-with-records.md)
- [A replica with a load mismatch keeps serving its wrong row](bugs/load-mismatch-serves-wrong-row.md)
- [A replica that loaded changed rows sends them as a checkpoint](bugs/load-mismatch-source-spreads-rows.md)
- [A loading node refuses reads as `UNAVAILABLE`](bugs/loading-node-refuses-reads-as-unavailable.md)
- [The history of log nodes raised the memory alarm](bugs/log-node-history-raises-alarm.md)
- [40: a sharded batch that needed over a second never finished under writes](bugs/long-batch-never-finishes.md)
- [A long batch search filled the memory of a log node](bugs/long-batch-pins-log-node.md)
- [A long batch search kept overwritten rows until writes were refused](bugs/long-batch-pins-overwrites.md)
- [A grouped search was refused if its groups had long values](bugs/long-group-values-fail-search.md)
- [56: `member add` failed if the new node's installation took over 15 s](bugs/long-installation-fails-member-add.md)
- [A single search of over 6 s loses its watermark between its rounds](bugs/long-search-loses-watermark.md)
- [A long filter that every row matches passes the guard of deletes](bugs/long-tautology-deletes-all-rows.md)
- [120: a write with a long timeout got `REQUEST_EXPIRED` after a 130 s outage](bugs/long-write-expires-in-outage.md)
- [A Python write that was never sent expired in a long partition](bugs/long-write-expires-in-partition.md)
- [After a reboot the cluster waited for a lost learner, and named no remedy that applied](bugs/lost-learner-has-no-stated-remedy.md)
- [A majority that had lost `log/` recovered without its writes](bugs/lost-log-directories-hide-lost-writes.md)
- [A request for the lost position blocked a cluster of mixed builds](bugs/lost-position-request-blocks-mixed-cluster.md)
- [A replay took a lost result file for "no match"](bugs/lost-result-file-reads-as-no-match.md)
- [After the loss of the oldest zone, every member command is refused](bugs/lost-zone-blocks-member-commands.md)
- [`$match` missed array elements in a filter with many conditions](bugs/match-skips-array-elements.md)
- [A lagging member fetched the state of a fork](bugs/member-catches-up-from-fork.md)
- [17: merging tokens of two epochs dropped the later timestamp](bugs/merge-across-epochs-loses-token.md)
- [A second merge across epochs dropped the session's newest row](bugs/merged-token-drops-newest-row.md)
- [A merged token hid a write that a forced recovery lost](bugs/merged-token-hides-lost-write.md)
- [With many collections, a scrape of `/metrics` stalls searches](bugs/metrics-scrape-stalls-searches.md)
- [One follower with a memory alarm refused large updates](bugs/minority-alarm-refuses-updates.md)
- [71: a rare filter that correlates with the vectors had a recall of 0.87](bugs/minority-filter-recall.md)
- [A write that queries a leader in a minority can undo a later write](bugs/minority-leader-hides-query-delay.md)
- [A leader with a load mismatch acknowledges writes that are then lost](bugs/mismatched-leader-loses-write.md)
- [A follower that missed attribute updates aborts at every start](bugs/missed-updates-abort-returning-replica.md)
- [A single node without `log/` started as an empty database](bugs/missing-log-directory-founds-database.md)
- [Three steps of erasure and installation lacked a sync or an eviction](bugs/missing-syncs-in-checkpoint-files.md)
- [During an upgrade, a cut-off node held writes until their timeout](bugs/mixed-cluster-cut-off-write-waits.md)
- [A later epoch on a node of 0.2.0 counts as another branch](bugs/mixed-cluster-reports-false-branch.md)
- [Forced recoveries by two releases marked the healthy majority as diverged](bugs/mixed-recoveries-stop-majority.md)
- [During an upgrade, `proceed-without` marked an intact participant as diverged](bugs/mixed-recovery-diverges-survivor.md)
- [The guide to switching models could revive a deleted note](bugs/model-switch-revives-deleted-note.md)
- [The documented model switch skipped notes with integer or UUID ids](bugs/model-switch-skips-non-string-ids.md)
- [A seed that is an alias is not awaited after it has moved to a new member](bugs/moved-alias-revives-membership.md)
- [A transfer moved to the leader because the receiver's own base had changed](bugs/moved-base-counts-against-source.md)
- [63: large `Multiplex` writes on one connection deadlock for 30 s](bugs/multiplex-budget-deadlock.md)
- [Off-topic recall was 0.82 among large groups of near-duplicates](bugs/near-duplicate-off-topic-recall.md)
- [A starting node removed the flush record of another](bugs/neighbor-removes-flush-record.md)
- [On shards, searches missed new rows that are hits for many queries](bugs/new-hub-rows-missed-on-shards.md)
- [A new member took all index nodes of its zone, and three copies of a shard became one](bugs/new-member-collapses-shard-copies.md)
- [The documented nginx configuration deleted a collection twice](bugs/nginx-repeats-collection-delete.md)
- [The documented nginx configuration repeated changes of keys and aliases](bugs/nginx-repeats-key-and-alias-changes.md)
- [`list_node_ids` could be empty after the first request](bugs/node-ids-missing-after-first-request.md)
- [Staged writes that changed no row stayed in memory](bugs/noop-staged-writes-leak-memory.md)
- [Some `NOT_READY` errors had no `watermark` or `retry_after_ms`](bugs/not-ready-lacks-watermark.md)
- [Only the first array of a `.npy` file saved in batches was imported](bugs/npy-appended-arrays-dropped.md)
- [87: two concurrent `.npy` exports left a mismatched pair](bugs/npy-concurrent-exports-mismatch.md)
- [A `.npy` export under `flock DIRECTORY` never ended](bugs/npy-export-deadlocks-under-flock.md)
- [Two `--format npy` exports shared one metadata file](bugs/npy-exports-share-metadata-file.md)
- [86: an import beside `export --overwrite` stored vectors under other ids](bugs/npy-pair-mismatch.md)
- [94: `.npz` dates became integers, and `(n, 1)` arrays were dropped](bugs/npz-columns-changed.md)
- [88: an `.npz` took other rows' attributes from an earlier export](bugs/npz-foreign-metadata.md)
- [An `.npz` with ids lost the attributes of its metadata file](bugs/npz-with-ids-ignores-metadata.md)
- [A NumPy date was sent as a midnight time](bugs/numpy-date-becomes-midnight.md)
- [A NumPy date operand missed stored midnights](bugs/numpy-date-operand-misses-midnight.md)
- [A change of the shards waits for the training of an obsolete layout](bugs/obsolete-training-delays-resharding.md)
- [The backup command of 0.3.0 silently omits aliases, text attributes and the vector type](bugs/old-backup-command-drops-settings.md)
- [One old disk made the node with the newest epoch stop as diverged](bugs/old-disk-diverges-newest-epoch.md)
- [An old member list left a client without a usable node](bugs/old-member-list-strands-client.md)
- [During an upgrade, a hybrid search returned the hits of its vector alone](bugs/old-node-ignores-text-fields.md)
- [A checkpoint from a 0.2.0 source replaced the last copy of lost writes](bugs/old-source-overwrites-last-copy.md)
- [A search can miss an own row that the token no longer names](bugs/older-own-rows-can-be-missed.md)
- [One deleted row ended the first layout's wait for memory](bugs/one-delete-activates-first-layout.md)
- [Round trips of 1 s stop writes](bugs/one-second-round-trips-stop-writes.md)
- [With one member down, one slow clock refused every write](bugs/one-slow-clock-refuses-writes.md)
- [A slow link to one node failed large requests](bugs/one-slow-node-fails-requests.md)
- [An import of one topic passes the write limit, and the shard's copy is discarded](bugs/one-topic-import-discards-shard.md)
- [TypeScript types generated from the OpenAPI document refused filters and attributes](bugs/openapi-types-refuse-filters.md)
- [34: negated conditions over optional attributes delayed other collections' searches](bugs/optional-attributes-block-reads.md)
- [Four clients with batches failed single searches on nodes with their own cores](bugs/ordinary-batches-fail-sharded-searches.md)
- [A batch that could never fit its coordinator's memory got `OVERLOADED`](bugs/oversized-batch-is-overloaded-forever.md)
- [A restore that did not fit the index nodes stopped all searches](bugs/oversized-restore-stops-searches.md)
- [A write that is too large for the index nodes timed out without naming the accepted size](bugs/oversized-write-reports-unknown-outcome.md)
- [`--overwrite` kept a file's mode, but not its owner or group](bugs/overwrite-changes-file-group.md)
- [129: overwrites filled the disk despite the alarm](bugs/overwrites-fill-disk.md)
- [A write with a caller's `request_id` never reported `INVALID_TOKEN`](bugs/own-request-id-hides-invalid-token.md)
- [A session's fresh row lost ties with older rows](bugs/own-row-loses-ties.md)
- [On shards, a search for a row's own vector could skip the row's shard](bugs/own-vector-skips-home-shard.md)
- [76: filtered recall on zero-padded vectors was 0.83](bugs/padded-vectors-filtered-recall.md)
- [98: a categorical Parquet column aborted the import](bugs/parquet-categorical-abort.md)
- [Whole numbers in a decimal column lost digits](bugs/parquet-decimal-integer-rounded.md)
- [91: a partition of a Delta table imported its deleted rows](bugs/parquet-delta-partition-deleted-rows.md)
- [90: `part-10` was read before `part-2`](bugs/parquet-directory-order.md)
- [Parquet import dropped the keys of a map's null values](bugs/parquet-drops-nested-nulls.md)
- [`import data/*` dropped the column of a directory partitioning](bugs/parquet-glob-drops-directory-partition.md)
- [`import notes/*` gave all partitions the same ids](bugs/parquet-glob-repeats-range-index.md)
- [93: an infinite Parquet time was stored as the text of an error](bugs/parquet-infinite-time-error-text.md)
- [84: Spark's 9999-12-31 was imported as a date in 1816](bugs/parquet-int96-wraps.md)
- [A Parquet JSON column was stored as its text](bugs/parquet-json-column-stays-text.md)
- [Parquet maps with integer keys were refused, and three errors named no column](bugs/parquet-map-keys-refused.md)
- [The last instant of 9999 was imported as `+10000-01-01…`](bugs/parquet-max-time-gets-year-10000.md)
- [95: a named pandas index was dropped without a message](bugs/parquet-named-index-dropped.md)
- [NaN in `DataFrame.attrs` dropped a named range index](bugs/parquet-nan-attrs-drop-index.md)
- [The numeric order of a directory let an older row win](bugs/parquet-numeric-order-picks-older-row.md)
- [`..` in a path dropped partition columns](bugs/parquet-parent-path-drops-partition.md)
- [Some Parquet file names are read in neither text nor numeric order](bugs/parquet-partial-padding-misorders.md)
- [Chunks of a pandas frame get each other's range index](bugs/parquet-range-attribute-wrong-without-hive.md)
- [Partitions got each other's values of a range index](bugs/parquet-repeated-range-attribute-wrong.md)
- [Partitions of equal size all got the same ids](bugs/parquet-repeated-range-index-loses-rows.md)
- [Parquet names that sort by time as text were reordered](bugs/parquet-sortable-names-misordered.md)
- [A Parquet `VARIANT` was stored as its binary encoding](bugs/parquet-variant-imports-encoding.md)
- [An incomplete layout filled the spare, and a lost shard was never rebuilt](bugs/partial-layout-blocks-spare.md)
- [A follower that reaches only the leader delays or refuses large updates](bugs/partial-partition-refuses-updates.md)
- [Partitioned CSV and JSON Lines files lost their partition column](bugs/partitioned-csv-drops-column.md)
- [On the default index, rare queries between two large topics had a recall of 0.92](bugs/partitioned-two-topic-recall.md)
- [Clients retried `OVERLOADED` freely beside a pending copy](bugs/pending-copy-bypasses-retry-budget.md)
- [An interrupted quarantine could discard the only copy after a rollback](bugs/pending-quarantine-survives-rollback.md)
- [An import of two Pinecone namespaces kept one row of each id](bugs/pinecone-namespaces-overwrite-each-other.md)
- [Behind a balancer, a pinned request reached another node](bugs/pinned-request-reaches-other-node.md)
- [A pipelined write behind a running request still restores a deleted row](bugs/pipelined-write-behind-running-request.md)
- [After one pause, a node keeps refusing the writes of a pipelining connection](bugs/pipelined-writes-refused-after-pause.md)
- [77: filtered recall on 2-dimension points was 0.94](bugs/planar-region-filter-recall.md)
- [Six mismatches with the contracts of Linux and of libraries](bugs/platform-contract-mismatches.md)
- [`attributes=frame.to_struct()` cut Polars times to microseconds](bugs/polars-attribute-rows-lose-nanoseconds.md)
- [A Float32 in a Polars struct was stored as 0.699999988](bugs/polars-float32-widened.md)
- [A Polars Series lost its nanoseconds](bugs/polars-nanoseconds-truncated.md)
- [Times in a Polars struct lose their nanoseconds](bugs/polars-struct-loses-nanoseconds.md)
- [PostgreSQL's booleans and arrays became text](bugs/postgres-csv-types-become-text.md)
- [After a power loss, a single node misses the loss of its log's end](bugs/power-loss-hides-lost-log-tail.md)
- [`proceed-without` marked an intact participant as diverged](bugs/proceed-without-diverges-survivor.md)
- [25: `proceed-without` failed if a node had missed a replacement](bugs/proceed-without-waits-for-replaced-member.md)
- [A promoted standby admits an old disk, and an acknowledged write is lost](bugs/promoted-standby-admits-old-disk.md)
- [A write that was in flight during a promotion could rest on a learner's log](bugs/promotion-commits-write-on-learner.md)
- [`purge` reports a stopped node as purged if another node answers at its URL](bugs/purge-counts-other-node-at-url.md)
- [A purge during a rebuild deleted the saved index](bugs/purge-during-rebuild-drops-index.md)
- [A purge succeeded in the middle of a shard copy's snapshot](bugs/purge-during-shard-snapshot.md)
- [Every purge failed after an index node's disk had been full](bugs/purge-fails-after-full-index-disk.md)
- [`purge` failed while a discarded copy awaited its rebuild, or waited without end](bugs/purge-fails-for-discarded-copy.md)
- [`purge` failed if a copy of a shard was removed meanwhile](bugs/purge-fails-for-removed-copy.md)
- [`purge` failed while an index node loaded a copy or had no active layout](bugs/purge-fails-while-copy-loads.md)
- [`purge` failed while a restarted index node loaded its indexes](bugs/purge-fails-while-indexes-load.md)
- [A purge leaves centroids that are quantized copies of a deleted vector](bugs/purge-leaves-centroid-of-deleted-row.md)
- [`purge` left a late duplicate of a write in the logs](bugs/purge-leaves-late-duplicate.md)
- [A successful purge left deleted rows in a record file](bugs/purge-leaves-records-of-reused-slots.md)
- [121: a purge succeeded while staged parts kept the deleted rows](bugs/purge-leaves-staged-parts.md)
- [A purge missed entries that a follower had not flushed](bugs/purge-misses-unflushed-entries.md)
- [A purge through a lagging replica omitted a new member](bugs/purge-omits-new-nodes.md)
- [A purge on an index node failed with "Directory not empty"](bugs/purge-races-with-shard-removal.md)
- [A periodic purge slept while checkpoints waited for it](bugs/purge-sleeps-with-storage-lock.md)
- [A purge takes minutes on a saturated disk](bugs/purge-steps-run-in-sequence.md)
- [A purge that timed out on a copy's indexes left its deleted rows](bugs/purge-timeout-leaves-rows.md)
- [One flipped bit let a purge succeed with part of a row left](bugs/purge-trusts-damaged-block.md)
- [Three smaller faults of the Python client](bugs/python-client-leads.md)
- [A starting node's member list moved the Python client to another database](bugs/python-client-moves-to-other-cluster.md)
- [106: a pytz datetime was stored one hour off](bugs/pytz-datetime-shifts-instant.md)
- [A node with `log/` or `rows/` on its own volume could not set its files aside](bugs/quarantine-fails-on-separate-volumes.md)
- [A staged duplicate that waited during `purge` logged a deleted row](bugs/queued-duplicate-logs-purged-row.md)
- [Updates whose rows grow while they wait skip the memory check](bugs/queued-updates-abort-replicas.md)
- [A write that waited behind others of its connection restored a deleted row](bugs/queued-write-restores-row.md)
- [`TidegateQuorumAtRisk` counted members without a vote](bugs/quorum-alert-counts-learners.md)
- [125: the quorum alert missed a replica that was cut off or out of space](bugs/quorum-alert-misses-cut-off-replica.md)
- [A leader without a quorum blocked `proceed-without`](bugs/quorumless-leader-blocks-proceed-without.md)
- [A filter with few matches and many candidates was searched approximately](bugs/rare-conjunction-not-scored-exactly.md)
- [72: rare unfiltered queries after easy traffic had a recall of 0.51 to 0.94](bugs/rare-unfiltered-query-recall.md)
- [116: a read's retry waited on a paused node](bugs/read-retry-stalls-on-paused-node.md)
- [`read_watermark` misses a delete whose alias has moved](bugs/read-watermark-misses-moved-alias.md)
- [The advice for replacing a failed node beside a reused URL stops the cluster](bugs/readded-member-blocks-replacement.md)
- [After `member remove` and `member add`, one zone could hold all copies of a shard](bugs/readded-replica-has-no-index-nodes.md)
- [At the end of an upgrade, a session's filter got the new meaning and then the old one](bugs/reads-use-unrecorded-version.md)
- [35: a rebalance at 56% of memory made every replica discard its serving copy](bugs/rebalance-discards-serving-copies.md)
- [Members that reboot just after a removal wait for the removed node](bugs/reboot-after-remove-awaits-removed-voter.md)
- [After `member remove`, rebooted members waited for the removed seed](bugs/reboot-after-remove-waits-for-seed.md)
- [74: recall was 0.86 after a mass delete](bugs/recall-after-mass-delete.md)
- [73: the first 1,000 harder queries missed the recall](bugs/recall-after-query-change.md)
- [Recall fell soon after a restart](bugs/recall-falls-after-restart.md)
- [Recovered entries replaced the last copy of an acknowledged write](bugs/recovered-tail-overwrites-last-copy.md)
- [`proceed-without` dropped a write that a running learner had](bugs/recovery-ignores-unknown-learner.md)
- [After `proceed-without`, a follower applied up to the index of a lost entry](bugs/recovery-spreads-lost-commit-position.md)
- [`proceed-without` stopped a learner as diverged, although no disk was lost](bugs/recovery-stops-answering-learner.md)
- [A checkpoint with wrong rows still affects its receiver](bugs/refused-checkpoint-affects-receiver.md)
- [A refused `Multiplex` stream kept its connection window](bugs/refused-stream-keeps-window.md)
- [A repeat with a refused token reports that its write did not apply](bugs/refused-token-hides-applied-write.md)
- [A refused write left the session before the state that refused it](bugs/refused-write-leaves-token-behind.md)
- [A copy from between a shrink and a regrowth leads alone while its peers are down](bugs/regrown-copy-acknowledges-lost-write.md)
- [A copy from between a shrink and a regrowth led alone beside running peers](bugs/regrown-copy-ignores-running-peers.md)
- [135: three of four replicas dropped the old layout](bugs/relayout-vacates-most-replicas.md)
- [The log of a deposed leader of 0.2.0 made the tokens of lost writes valid](bugs/released-leader-validates-lost-tokens.md)
- [32: `member remove` counted a replica without space as up](bugs/remove-counts-exhausted-replica.md)
- [`member remove` dropped the last intact voter beside a dead one](bugs/remove-last-intact-voter.md)
- [`shards remove-node --wait` succeeded while the node served a shard's only copy](bugs/remove-node-wait-succeeds-while-node-has-copies.md)
- [A removed leader kept committing writes](bugs/removed-leader-counts-acknowledgements.md)
- [A removed index node took copies again after a pause](bugs/removed-node-rejoins-after-pause.md)
- [A removed node reported "catching up"](bugs/removed-node-reports-catching-up.md)
- [The map never forgot the dead index nodes of a removed replica](bugs/removed-replica-keeps-dead-index-nodes.md)
- [A removed node counted as a seed for growth](bugs/removed-seed-admits-old-disk.md)
- [Removing the only voter with current seeds lets one old disk revive a membership](bugs/removed-seed-owner-revives-membership.md)
- [A repair takes a surviving index node past its memory limit](bugs/repair-overfills-survivor.md)
- [A repaired replica offers a checkpoint that no peer can install](bugs/repaired-replica-offers-damaged-checkpoint.md)
- [A repaired replica repeats a write's result from its damaged rows](bugs/repaired-replica-repeats-wrong-result.md)
- [A delete that 0.3.0 applied can get `INVALID_ARGUMENT` when it is repeated on 0.4.0](bugs/repeat-after-upgrade-denies-applied-delete.md)
- [A repeat got `OUTCOME_UNKNOWN` after an upgrade from 0.1.0](bugs/repeat-after-upgrade-stays-unknown.md)
- [A repeat of an applied write got `OVERLOADED` while space was low](bugs/repeat-refused-for-space.md)
- [101: a repeat after `OUTCOME_UNKNOWN` reported an applied write as not applied](bugs/repeat-reports-not-applied.md)
- [After `member replace`, one old disk revived the old membership for good](bugs/replace-revives-old-members.md)
- [The save of a replaced index gives rows the terms of other rows](bugs/replaced-index-saves-wrong-rows.md)
- [A replay asks the members of its checkpoint for a damaged row](bugs/replay-asks-former-members-for-damaged-row.md)
- [The documented benchmark of the interfaces panicked](bugs/replay-example-panics.md)
- [A node never starts if its log has an update of a damaged record](bugs/replay-waits-for-members.md)
- [A single node became divergent by replaying a delete that had not read its damaged row](bugs/replayed-filter-needs-damaged-row.md)
- [A replayed shard map made index nodes delete their copies](bugs/replayed-map-deletes-copies.md)
- [A replica with a load mismatch advised restoring a backup during its replay](bugs/replaying-replica-advises-restore.md)
- [A replaying replica refused an update of a damaged row as if it had no peer](bugs/replaying-replica-refuses-update.md)
- [Replicas that replayed their logs did not repair each other's records](bugs/replaying-replicas-wait-for-each-other.md)
- [A node's own reserve raised a disk alarm that stayed](bugs/reserve-raises-lasting-disk-alarm.md)
- [A restart during a rebuild to another kind built the new index twice](bugs/restart-builds-new-kind-twice.md)
- [128: a restart silently cancelled a `rebuild`](bugs/restart-cancels-rebuild.md)
- [26: two intact nodes of three elected no leader if one was catching up](bugs/restart-during-catch-up-deadlocks.md)
- [24: a restart during the removal of a dead member stopped the cluster](bugs/restart-during-dead-member-removal.md)
- [2: old disks revived an old membership, and the intact majority adopted it](bugs/restart-during-refill.md)
- [30: a restart during a rolling upgrade stopped the majority](bugs/restart-during-upgrade-stops-majority.md)
- [A removal just after a restart succeeded, and the node then took a shard's only copy](bugs/restart-undoes-node-removal.md)
- [29: one member down and one restart stopped a cluster that had just become ready](bugs/restart-with-member-down.md)
- [`restore --replace` accepted URLs of two clusters](bugs/restore-accepts-two-clusters.md)
- [A restore fails `/readyz` on all index nodes at once](bugs/restore-fails-index-node-readiness.md)
- [A restore made `/readyz` fail on every replica at once](bugs/restore-fails-readiness-everywhere.md)
- [A restore or import that spanned a forced recovery reported success without its lost writes](bugs/restore-ignores-forced-recovery.md)
- [A single node stays disputed after the restore that its status asks for](bugs/restore-keeps-load-mismatch.md)
- [Restoring one collection took an alias from another](bugs/restore-moves-alias-of-other-collection.md)
- [`backup --overwrite` during a restore put rows into other collections](bugs/restore-reads-replaced-backup.md)
- [`restore` reported "nothing was restored" after it had replaced a collection](bugs/restore-repeat-reports-nothing-restored.md)
- [A single node's result files are flushed one at a time](bugs/result-files-serialize-writes.md)
- [`backup --resume` completed a damaged `.partial` file](bugs/resume-keeps-damaged-partial-file.md)
- [`restore --collection` refused a collection that only a later segment had](bugs/resumed-backup-hides-collection.md)
- [A retransmitted write without a `request_id` restores a deleted row](bugs/retransmitted-write-restores-row.md)
- [103: a retry at exactly 32 MiB reported an applied write as not applied](bugs/retry-exceeds-request-limit.md)
- [A write without a `request_id` restored a deleted row](bugs/retry-without-request-id-restores-row.md)
- [A member that returned after `proceed-without` made an index node keep lost rows](bugs/returning-member-keeps-lost-rows-in-shard.md)
- [15: a returning member overwrote the last copy of lost writes](bugs/returning-member-loses-last-copy.md)
- [A member that returned after `proceed-without` served lost rows under a valid token](bugs/returning-member-relabels-lost-rows.md)
- [27: a node that was down while a peer restarted could not use its flush record](bugs/revoked-confirmation-blocks-restart.md)
- [A revoked key gave `UNAVAILABLE` while half of the seeds were down](bugs/revoked-key-reports-unavailable.md)
- [51: under an rlimit, a burst of reads raised an alarm that never ended](bugs/rlimit-alarm-never-ends.md)
- [After a return to 0.3.0, no purge removed the saved indexes of 0.4.0](bugs/rollback-keeps-deleted-attributes.md)
- [A founder whose disk is from before the growth waits for an entry that never committed](bugs/rolled-back-founder-awaits-uncommitted-entry.md)
- [A write that needed a row which was damaged on all replicas blocked the log](bugs/row-damaged-on-all-replicas-blocks-log.md)
- [A resumed node of an abandoned epoch marked the healthy majority as diverged](bugs/running-abandoned-node-stops-majority.md)
- [57: the leader deleted the staging collections of a running restore](bugs/running-restore-is-abandoned.md)
- [117: the Rust client kept the index nodes of a lost cluster](bugs/rust-client-keeps-stale-index-nodes.md)
- [`backup --resume` to S3 failed forever once its upload was gone](bugs/s3-resume-of-lost-upload-fails.md)
- [A revived founder was not stopped if it reused its own term](bugs/same-term-fork-goes-undetected.md)
- [The recall metric did not fall with the real recall](bugs/sampled-recall-never-falls.md)
- [A restarted log node could load a wrong write limit](bugs/saved-write-limit-is-wrong.md)
- [A write outside its key's scope gets an unknown outcome](bugs/scope-refusal-reported-as-unknown.md)
- [A scoped key could write a row into the scopes of other large integer ids](bugs/scoped-float-enters-other-scope.md)
- [A scoped key changes a row that other tenants read](bugs/scoped-key-changes-shared-row.md)
- [With a `score_threshold`, recall stayed at 0.88](bugs/score-threshold-recall.md)
- [67: a harmless `score_threshold` made a sharded search lose most matches](bugs/score-threshold-skips-shards.md)
- [Recall at `k` 2 stayed at 0.93](bugs/second-hit-recall.md)
- [16: a second `proceed-without` reused the epoch](bugs/second-recovery-reuses-epoch.md)
- [70: only the first search of a batch was sampled](bugs/second-search-not-sampled.md)
- [A second leader stall within 3 s takes up to 2 s to fail over](bugs/second-stall-delays-failover.md)
- [118: clients never used a replica that returned at a new URL](bugs/seed-hides-moved-replica.md)
- [A member started without seeds if its checkpoint predated the growth](bugs/seedless-member-starts-after-crash.md)
- [A write that flow control kept in its sender restores a deleted row](bugs/sender-queue-restores-row.md)
- [With `log/` or `rows/` on another file system, a state transfer repeated forever](bugs/separate-log-volume-blocks-state-transfer.md)
- [With `log/` or `rows/` on its own volume, a node had no space alarm](bugs/separate-volume-raises-no-space-alarm.md)
- [Python paired a set of ids with other rows](bugs/set-of-ids-pairs-wrong-rows.md)
- [Changes of the shard map returned wrong error codes](bugs/shard-change-error-codes.md)
- [1,024 shards aborted the index nodes](bugs/shard-count-aborts-index-nodes.md)
- [Searches skipped shards by a limit that unlike searches had set](bugs/shard-limit-learned-from-other-searches.md)
- [Concurrent batches abort the node that coordinates them](bugs/sharded-batches-exhaust-coordinator.md)
- [A sharded cluster paced no bulk write, and its searches failed](bugs/sharded-bulk-writes-are-not-paced.md)
- [38: a sharded `cluster up` deadlocked once its index nodes were marked down](bugs/sharded-cluster-up-restart-hangs.md)
- [On shards under `dot`, recall stayed at 0.85 to 0.93 after a mass delete](bugs/sharded-dot-recall-after-delete.md)
- [Shards returned the wrong hits if their scores underflowed](bugs/shards-misorder-tiny-scores.md)
- [Searches over shards miss rare outliers](bugs/shards-miss-rare-outliers.md)
- [`shards --wait` did not return while new collections were loaded](bugs/shards-wait-blocked-by-new-collections.md)
- [`shards --wait` hung if its node died](bugs/shards-wait-hangs-on-dead-node.md)
- [A returning replacement does not stop a revived membership whose log is shorter](bugs/short-fork-keeps-serving.md)
- [A damaged replica ends its dispute when the opponent loses the end of its log](bugs/shortened-log-ends-dispute.md)
- [A majority that knew of its lost entries recovered without them](bugs/shortened-majority-hides-lost-writes.md)
- [A shrink to a divergent replica made its wrong rows the only ones](bugs/shrink-clears-divergence.md)
- [Recall was 0.82 in a topic that had lost 90% of its rows](bugs/shrunken-topic-is-scattered.md)
- [A shutdown aborts if a large request is still open](bugs/shutdown-aborts-with-open-connections.md)
- [A closed terminal abandoned the batches of an import](bugs/sighup-abandons-import-batches.md)
- [A name's second address was never tried if its first was silent](bugs/silent-first-address-blocks-connections.md)
- [The documented single cookie lost the token of a write](bugs/single-cookie-loses-token.md)
- [A new single node occasionally never finished its start](bugs/single-founder-never-votes.md)
- [4: a single node served without the end of its log](bugs/single-node-ignores-lost-log-tail.md)
- [After a corrected clock jump, a tie between two clocks accelerates commit timestamps](bugs/slow-clock-accelerates-timestamps.md)
- [One slow clock and a restart made the tokens of lost writes valid](bugs/slow-clock-validates-lost-tokens.md)
- [Slow name lookups keep replicas from connecting](bugs/slow-dns-blocks-peer-connections.md)
- [122: a slow export kept deleted data of all collections past the retention](bugs/slow-export-keeps-deleted-data.md)
- [On a slow link, hedges made every large read time out](bugs/slow-link-hedges-fail-reads.md)
- [A write that a slow link still carries from a paused index node restores a deleted row](bugs/slow-link-hides-paused-index-node.md)
- [On slow links, a node whose indexes lag gets no strong answer from a peer](bugs/slow-link-lagging-node-refuses-strong-read.md)
- [On slow links a strong read spends half of its timeout on a forward](bugs/slow-link-strong-read-wastes-timeout.md)
- [64: at round trips of 400 ms no write succeeds](bugs/slow-links-stop-writes.md)
- [133: readers above the documented minimum rate were closed](bugs/slow-reader-closed-early.md)
- [A slow link to all nodes fails large writes](bugs/slow-uplink-fails-large-writes.md)
- [82: a small collection was no longer scanned exactly after an overwrite](bugs/small-collection-not-exact.md)
- [The write limit of a shard counted no memory for collections](bugs/small-collections-exceed-write-limit.md)
- [A small delete ended an index node's alarm, and the resumed load destroyed its copy](bugs/small-delete-lets-load-destroy-copy.md)
- [75: recall at `k` 1 stayed at 0.83](bugs/small-k-recall.md)
- [A small replica blocked a change of layout](bugs/small-replica-blocks-relayout.md)
- [A short outage made a replica that was too small drop the old layout](bugs/small-replica-vacated-in-outage.md)
- [Small row files accumulate until the node aborts](bugs/small-row-files-exhaust-mappings.md)
- [Beside many small rows, the history of large rows raised the memory alarm](bugs/small-rows-hide-large-history.md)
- [An idle coordinator refuses a search with a small response](bugs/small-sharded-response-refused.md)
- [68: a small tenant's recall on shards stayed at 0.5](bugs/small-tenant-recall.md)
- [Small collections of tiny vectors keep the shard map from settling](bugs/small-tiny-collections-never-settle.md)
- [Small updates of wide rows aborted a node in the attribute compactor](bugs/small-updates-abort-compactor.md)
- [A copy that missed `restore --replace` and a rebuild was discarded](bugs/snapshot-rename-discards-copy.md)
- [A copy skipped a rebuild if one snapshot also renamed the collection](bugs/snapshot-rename-hides-rebuild.md)
- [A founder that returned to a machine snapshot served alone beside healthy peers](bugs/snapshot-restores-founder-without-seeds.md)
- [A founder that returns to its machine from before a growth leads alone](bugs/sole-voter-record-survives-growth.md)
- [3: a sole voter with seeds cut its damaged log](bugs/sole-voter-with-seeds-cuts-log.md)
- [The staging collections of a restore counted toward the limit of collections](bugs/staging-collections-count-toward-limit.md)
- [A write key exceeds the limits on collections and attribute depth through a restore](bugs/staging-name-bypasses-limits.md)
- [A follower with older versions of rows skips the memory check of an update](bugs/stale-follower-skips-update-admission.md)
- [13: a stopped Raft instance's installation rolled back its successor's rows](bugs/stale-installation-rolls-back-rows.md)
- [An index node that missed a member's replacement joined another cluster](bugs/stale-member-list-joins-other-cluster.md)
- [A read ignores nested paths although every node reports cluster version 4](bugs/stale-read-ignores-reported-version.md)
- [The witness check trusts seeds that a stopped voter no longer awaits](bugs/stale-seed-report-revives-membership.md)
- [A leader whose disk hangs looks healthy](bugs/stalled-leader-disk-goes-unnoticed.md)
- [The log of a leader whose replication stalled could make the tokens of lost writes valid](bugs/stalled-leader-validates-lost-tokens.md)
- [60: one stalled reader makes half of another key's large reads fail](bugs/stalled-reader-blocks-large-responses.md)
- [Index nodes took the member list of a starting or forked log node](bugs/starting-node-lists-only-itself.md)
- [On busy cores, the indexer and the I/O threads wait for threads of a lower priority](bugs/starved-threads-block-indexer-and-sockets.md)
- [A read during a state transfer returned an invalid token](bugs/state-transfer-issues-invalid-token.md)
- [A replica that caught up by a state transfer skipped a `rebuild`](bugs/state-transfer-skips-rebuild.md)
- [A state transfer takes minutes on busy cores](bugs/state-transfer-waits-for-starved-checkpoint.md)
- [Behind a TLS proxy, `status` showed running members as unreachable](bugs/status-behind-proxy-shows-unreachable.md)
- [`status` did not name a full disk](bugs/status-hides-full-disk.md)
- [126: `status` showed another cluster's node as a ready member](bugs/status-ignores-node-identity.md)
- [The status page fetches every collection at each refresh](bugs/status-page-fetches-all-collections.md)
- [`status` showed a restarted node as ready too early](bugs/status-shows-restarted-index-node-ready.md)
- [138: stopped members' wrong clocks still counted](bugs/stopped-member-clock-still-counts.md)
- [Stray quotes merged the rows `099` and `100` of a TSV file](bugs/stray-quotes-merge-rows-with-mixed-ids.md)
- [102: another thread's slow upload made an applied write raise `INVALID_ARGUMENT`](bugs/stream-timeout-refuses-applied-write.md)
- [An index node refused a strong read while it connected to a log node](bugs/strong-read-refused-while-connecting.md)
- [An index node's strong search with `on_lag: fail` outwaited the node's cutoff](bugs/strong-search-waits-after-cutoff.md)
- [One name with a long suffix put all counters in text order](bugs/suffixed-name-reverses-counters.md)
- [An unacknowledged write made a second `proceed-without` fail](bugs/superseded-write-blocks-second-recovery.md)
- [The surviving voter of an emptied majority refused `proceed-without`](bugs/survivor-refuses-proceed-without.md)
- [An export that was suspended for over 60 s failed](bugs/suspended-export-fails.md)
- [A follower on a link that is slow in both directions refuses staged writes without a `request_id`](bugs/symmetric-slow-link-refuses-staged-writes.md)
- [6: `member replace` under the same replica number gave two leaders](bugs/takeover-leaves-two-voters.md)
- [Below cluster version 4, a forced recovery accepts the token of a lost write](bugs/termless-token-hides-lost-write.md)
- [A text search loops between index nodes](bugs/text-search-loops-between-index-nodes.md)
- [BM25's statistics counted rows twice, and rows after the watermark](bugs/text-statistics-count-rows-twice.md)
- [115: one failed thread start disabled a Python connection](bugs/thread-start-failure-disables-client.md)
- [Deletes that timed out abort a replica that replays them](bugs/timed-out-deletes-crash-replaying-replica.md)
- [78: filtered recall on tiny vectors was 0.005](bugs/tiny-vectors-filtered-recall.md)
- [79: the graph's recall on tiny vectors was 0.004, and the metric said 1.0](bugs/tiny-vectors-graph-recall.md)
- [137: tiny vectors all landed in one shard, and the map never settled](bugs/tiny-vectors-one-shard.md)
- [Pipelined writes restored deleted rows over TLS, or behind a full TCP window](bugs/tls-pipelined-write-restores-row.md)
- [A token dropped the rows of one write in hash order](bugs/token-drops-rows-in-hash-order.md)
- [No critical alert fired while all replicas were down](bugs/total-outage-raises-no-critical-alert.md)
- [A state transfer ended in a storage failure when its base had moved](bugs/transfer-base-moves.md)
- [53: a state transfer looped on the receiver's own damaged file](bugs/transfer-reuses-damaged-file.md)
- [123: the source of a state transfer kept the files of deleted rows](bugs/transfer-source-keeps-deleted-files.md)
- [One temporary read error cut a replica's log for good](bugs/transient-read-error-cuts-log.md)
- [Two clients with large HTTP batches refuse each other on a coordinator](bugs/two-sharded-batches-refuse-each-other.md)
- [On shards, rare queries between two topics had a recall of 0.85](bugs/two-topic-queries-skip-shards.md)
- [Two voters could not accept a rollback](bugs/two-voters-cannot-accept-rollback.md)
- [The TypeScript client accepted a response from before its token](bugs/typescript-accepts-stale-response.md)
- [The TypeScript client downloaded the state of every index with each status](bugs/typescript-client-polls-all-indexes.md)
- [A leader that no quorum had acknowledged blocked `proceed-without`](bugs/unacknowledged-leader-blocks-recovery.md)
- [A replica without a quorum keeps deleted rows in its log past the retention](bugs/uncommitted-tail-blocks-retention.md)
- [47: spares replaced no failed node while a layout waited for memory](bugs/unfit-layout-stops-repairs.md)
- [If no seed names a replacement, one old disk revives the old membership](bugs/unnamed-replacement-loses-writes.md)
- [A leader whose port was unreachable kept leading](bugs/unreachable-leader-keeps-leading.md)
- [A leader that only a minority can connect to keeps leading](bugs/unreachable-zone-keeps-leader.md)
- [52: one unreadable log block kept a replica down](bugs/unreadable-log-block-stops-replica.md)
- [One unreadable block in a row file keeps a replica down](bugs/unreadable-row-file-stops-replica.md)
- [Temporary read errors at the log's end lost acknowledged writes](bugs/unreadable-tail-loses-acknowledged-writes.md)
- [On very small index nodes, a layout of rows with long strings never finishes](bugs/unsaved-long-values-block-layout.md)
- [A bad block that holds no entry keeps the cluster down after a reboot](bugs/unused-bad-block-stops-cluster.md)
- [A wrong replica served indefinitely against two intact ones](bugs/unverified-replica-keeps-wrong-rows-serving.md)
- [65: an attribute update removed the session's fresh note from its token](bugs/update-evicts-own-row.md)
- [An update that replaced a damaged string made its replica discard all files](bugs/update-of-damaged-string-discards-replica.md)
- [22: concurrent updates of long vectors aborted a node below its memory alarm](bugs/updates-exceed-memory-limit.md)
- [10: in a rolling upgrade, a time filter read one row and deleted four](bugs/upgrade-delete-differs-from-read.md)
- [9: in a rolling upgrade, `delete_if` was acknowledged and skipped](bugs/upgrade-drops-delete-if.md)
- [80: an index of tiny vectors from 0.1.0 kept a recall of 0.003](bugs/upgrade-keeps-useless-index.md)
- [During an upgrade, `NOT_READY` could lack its watermark](bugs/upgrade-refusal-lacks-watermark.md)
- [After an upgrade, one stale seed keeps all rebooted members down](bugs/upgrade-waits-for-removed-seed.md)
- [After an upgrade from 0.2.0, off-topic recall in a graph was 0.75](bugs/upgraded-graph-lacks-strata.md)
- [A replica forgets its dispute when it is upgraded from 0.2.0](bugs/upgraded-replica-forgets-dispute.md)
- [A sole voter from an earlier release set its damaged rows aside](bugs/upgraded-sole-voter-drops-rows.md)
- [Python refused subclasses of `UUID` as attributes](bugs/uuid-subclass-refused.md)
- [Under uWSGI's default fork, a worker with an inherited Python client could hang](bugs/uwsgi-worker-hangs-on-interpreter-lock.md)
- [In uWSGI workers, every request of an inherited Python client timed out](bugs/uwsgi-worker-inherits-dead-connections.md)
- [A semicolon in a file's only multiline note made `import` refuse it](bugs/valid-multiline-csv-is-refused.md)
- [Writes that waited for a shard's memory blocked other requests](bugs/waiting-upserts-block-other-requests.md)
- [A write that waited during `proceed-without` accepted the token of a lost write](bugs/write-accepts-lost-token.md)
- [The write limit of a shard could exceed its nodes' free memory](bugs/write-limit-exceeds-free-memory.md)
- [A Python write waited on three paused nodes](bugs/write-stalls-on-three-paused-nodes.md)
- [The Rust client left a write on three paused nodes](bugs/write-stays-on-three-paused-nodes.md)
