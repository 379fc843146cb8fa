# Journal

One entry for each design decision: the problem, the options with their numbers, and what failed.
Current figures are in [docs/benchmarks.md](../docs/benchmarks.md).

## The system as a whole

- [The baseline](baseline.md)
- [Runs on separate machines](cluster-runs.md)
- [What the correctness fixes of 0.2.0 cost](correctness-cost.md)
- [What the correctness fixes of 0.3.0 cost](correctness-cost-0.3.md)
- [The documented load limits, reproduced on 0.3.0](admitted-limits-0.3.md)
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
- [Witnesses of a membership change](membership-witnesses.md)
- [Branches of epochs](epoch-branches.md)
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
- [Recall for each kind of search](recall-by-kind-of-search.md)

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
- [Memberships, reboots and vacuous passes in the fault runner](fault-runner-memberships.md)
- [Leads on clients and files](client-and-file-leads.md)

## Open bugs

- [31: with one member of three down, a reboot of another stops the cluster](bug-reboot-with-member-down-stops-majority.md)
- [A bad block that holds no entry keeps the cluster down after a reboot](bug-unused-bad-block-stops-cluster.md)
- [A dispute with a dead replica stops the intact majority](bug-dispute-with-dead-replica-stops-majority.md)
- [A drained index node that restarts within 5 s stays leaving](bug-drained-node-stays-leaving-after-restart.md)
- [A duplicate that arrives after `purge` puts a deleted row back into the log](bug-duplicate-after-purge-logs-deleted-row.md)
- [A later epoch on a node of 0.2.0 counts as another branch](bug-mixed-cluster-reports-false-branch.md)
- [A repeat in another process reports a refused key for a write that applied](bug-repeat-in-other-process-reports-not-applied.md)
- [A replica forgets its dispute when it is upgraded from 0.2.0](bug-upgraded-replica-forgets-dispute.md)
- [A replica that was never `divergent` repeats a result from its damaged rows](bug-disputed-replica-repeats-wrong-result.md)
- [A restarted index node does not join a new cluster while a seed is silent](bug-index-node-never-joins-restored-cluster.md)
- [A returning member is stopped for a write that was never acknowledged](bug-unacknowledged-write-stops-returning-member.md)
- [A slow link to all nodes fails large writes](bug-slow-uplink-fails-large-writes.md)
- [After a corrected clock jump, a tie between two clocks accelerates commit timestamps](bug-slow-clock-accelerates-timestamps.md)
- [An emptied node of 0.2.0 revives an abandoned epoch](bug-emptied-old-node-revives-abandoned-epoch.md)
- [An import fails if its link suddenly slows](bug-import-fails-after-link-slows.md)
- [Another busy process starves a node's costly requests](bug-busy-machine-starves-costly-requests.md)
- [Batches with a `k` of 1,000 make other searches on shards fail](bug-large-k-batches-fail-sharded-searches.md)
- [From 90% of a node's memory, its alarm outlasts scattered deletes](bug-exhausted-node-ignores-deletes.md)
- [Large batches and bulk writes of long rows make other searches on shards fail](bug-costly-requests-fail-sharded-searches.md)
- [On a graph under `l2`, rare off-topic queries miss the recall if norms vary widely](bug-graph-off-topic-recall-varied-norms.md)
- [Ordinary batches on shards stall during a rebuild](bug-ordinary-batches-stall-during-rebuild.md)
- [Round trips of 1 s stop writes](bug-one-second-round-trips-stop-writes.md)
- [Stray quotes merge a comma-separated row that has too few cells](bug-csv-stray-quote-merges-short-row.md)
- [The log of a leader whose replication stalled can make the tokens of lost writes valid](bug-stalled-leader-validates-lost-tokens.md)
- [Two revisions of one data frame are refused in one command](bug-parquet-revisions-refused.md)
- [Under uWSGI's default fork, a worker with an inherited Python client can hang](bug-native-fork-hangs-python-worker.md)

## Fixed bugs

- [1: a founder that refilled its disk elected itself](bug-emptied-founder-diverges-without-fault.md)
- [2: old disks revived an old membership, and the intact majority adopted it](bug-restart-during-refill.md)
- [3: a sole voter with seeds cut its damaged log](bug-sole-voter-with-seeds-cuts-log.md)
- [4: a single node served without the end of its log](bug-single-node-ignores-lost-log-tail.md)
- [5: an emptied first replica without seeds founded a second database](bug-emptied-founder-starts-second-database.md)
- [6: `member replace` under the same replica number gave two leaders](bug-takeover-leaves-two-voters.md)
- [7: nodes forwarded requests to another cluster at a removed member's address](bug-forwarder-uses-removed-member-url.md)
- [8: a running client moved to another cluster at one of its seed addresses](bug-client-mixes-two-clusters.md)
- [9: in a rolling upgrade, `delete_if` was acknowledged and skipped](bug-upgrade-drops-delete-if.md)
- [10: in a rolling upgrade, a time filter read one row and deleted four](bug-upgrade-delete-differs-from-read.md)
- [11: a restart ended a checksum dispute, and a damaged row replaced the right one](bug-dispute-forgotten-spreads-wrong-rows.md)
- [12: a divergent replica served again after each restart](bug-divergent-node-serves-after-restart.md)
- [13: a stopped Raft instance's installation rolled back its successor's rows](bug-stale-installation-rolls-back-rows.md)
- [14: an I/O error in a purge made the store forget request ids](bug-failed-erasure-drops-request-ids.md)
- [15: a returning member overwrote the last copy of lost writes](bug-returning-member-loses-last-copy.md)
- [16: a second `proceed-without` reused the epoch](bug-second-recovery-reuses-epoch.md)
- [17: merging tokens of two epochs dropped the later timestamp](bug-merge-across-epochs-loses-token.md)
- [18: a costly write through an index node committed after its caller had left](bug-index-node-write-survives-disconnect.md)
- [19: writes that expired in the queue leaked its capacity](bug-expired-writes-block-all-writes.md)
- [20: a caller without a key held node memory through gRPC health](bug-keyless-grpc-unbounded-memory.md)
- [21: one small update of wide rows aborted every replica](bug-attribute-update-exhausts-memory.md)
- [22: concurrent updates of long vectors aborted a node below its memory alarm](bug-updates-exceed-memory-limit.md)
- [23: a crash during the removal of the leader stopped all elections](bug-interrupted-leader-removal-deadlocks.md)
- [24: a restart during the removal of a dead member stopped the cluster](bug-restart-during-dead-member-removal.md)
- [25: `proceed-without` failed if a node had missed a replacement](bug-proceed-without-waits-for-replaced-member.md)
- [26: two intact nodes of three elected no leader if one was catching up](bug-restart-during-catch-up-deadlocks.md)
- [27: a node that was down while a peer restarted could not use its flush record](bug-revoked-confirmation-blocks-restart.md)
- [28: an uncommitted entry of a failed member fenced the two others](bug-fence-above-surviving-logs.md)
- [29: one member down and one restart stopped a cluster that had just become ready](bug-restart-with-member-down.md)
- [30: a restart during a rolling upgrade stopped the majority](bug-restart-during-upgrade-stops-majority.md)
- [32: `member remove` counted a replica without space as up](bug-remove-counts-exhausted-replica.md)
- [33: behind a firewall that drops idle flows, each failover stopped writes for 60 s](bug-idle-flows-delay-failover.md)
- [34: negated conditions over optional attributes delayed other collections' searches](bug-optional-attributes-block-reads.md)
- [34: one `delete_filter` with `$ne` stopped all writes for 4.5 s](bug-delete-filter-stalls-cluster.md)
- [35: a rebalance at 56% of memory made every replica discard its serving copy](bug-rebalance-discards-serving-copies.md)
- [36: index nodes stayed with a log node that was out of space](bug-exhausted-log-node-expires-writes.md)
- [37: after all log nodes were replaced, an index node dialed the old ones](bug-index-node-keeps-replaced-members.md)
- [38: a sharded `cluster up` deadlocked once its index nodes were marked down](bug-sharded-cluster-up-restart-hangs.md)
- [39: `cluster up` hung after two founders were replaced](bug-cluster-up-hangs-after-replace.md)
- [40: a sharded batch that needed over a second never finished under writes](bug-long-batch-never-finishes.md)
- [41: one batch overloaded an idle sharded cluster](bug-batch-overloads-idle-cluster.md)
- [42: with one shard 2 s behind, every search failed](bug-lagging-shard-fails-all-searches.md)
- [43: a lagging replica's index nodes never asked other replicas](bug-lagging-replica-never-fails-over.md)
- [44: the leader trained layouts forever with two collections on small index nodes](bug-endless-training-two-collections.md)
- [45: one empty collection made a large layout rebuild forever](bug-endless-relayout-empty-collection.md)
- [46: `remove-node` dropped the last ready copy if its replacement died during the drain](bug-drain-drops-last-ready-copy.md)
- [47: spares replaced no failed node while a layout waited for memory](bug-unfit-layout-stops-repairs.md)
- [48: on a disk that another program had filled, deletes freed nothing](bug-full-disk-deletes-free-nothing.md)
- [49: a state transfer filled the disk, and the node did not try again](bug-failed-transfer-fills-disk.md)
- [50: an index node's memory alarm outlasts the deletion of 60% of the rows](bug-index-node-alarm-ignores-deletes.md)
- [51: under an rlimit, a burst of reads raised an alarm that never ended](bug-rlimit-alarm-never-ends.md)
- [52: one unreadable log block kept a replica down](bug-unreadable-log-block-stops-replica.md)
- [53: a state transfer looped on the receiver's own damaged file](bug-transfer-reuses-damaged-file.md)
- [54: a failing fsync added a log segment each second](bug-failing-fsync-accumulates-segments.md)
- [55: a full /dev/shm kept a replica out](bug-full-shared-memory-stops-replica.md)
- [56: `member add` failed if the new node's installation took over 15 s](bug-long-installation-fails-member-add.md)
- [57: the leader deleted the staging collections of a running restore](bug-running-restore-is-abandoned.md)
- [58: abandoned reads through an index node blocked writes and strong reads](bug-index-node-abandoned-reads.md)
- [59: an index node had no limit on unsent responses](bug-index-node-unsent-limit.md)
- [60: one stalled reader makes half of another key's large reads fail](bug-stalled-reader-blocks-large-responses.md)
- [61: ids with colliding hashes slowed all writes](bug-colliding-ids-slow-writes.md)
- [62: a filter of large floats blocked an I/O thread](bug-large-float-filter-blocks-node.md)
- [63: large `Multiplex` writes on one connection deadlock for 30 s](bug-multiplex-budget-deadlock.md)
- [64: at round trips of 400 ms no write succeeds](bug-slow-links-stop-writes.md)
- [65: an attribute update removed the session's fresh note from its token](bug-update-evicts-own-row.md)
- [66: a clock jump removed the session's fresh note from its token](bug-clock-jump-drops-own-rows.md)
- [67: a harmless `score_threshold` made a sharded search lose most matches](bug-score-threshold-skips-shards.md)
- [68: a small tenant's recall on shards stayed at 0.5](bug-small-tenant-recall.md)
- [69: searches with a long `$in` list were never sampled](bug-large-filter-recall.md)
- [70: only the first search of a batch was sampled](bug-second-search-not-sampled.md)
- [71: a rare filter that correlates with the vectors had a recall of 0.87](bug-minority-filter-recall.md)
- [72: rare unfiltered queries after easy traffic had a recall of 0.51 to 0.94](bug-rare-unfiltered-query-recall.md)
- [73: the first 1,000 harder queries missed the recall](bug-recall-after-query-change.md)
- [74: recall was 0.86 after a mass delete](bug-recall-after-mass-delete.md)
- [75: recall at `k` 1 stayed at 0.83](bug-small-k-recall.md)
- [76: filtered recall on zero-padded vectors was 0.83](bug-padded-vectors-filtered-recall.md)
- [77: filtered recall on 2-dimension points was 0.94](bug-planar-region-filter-recall.md)
- [78: filtered recall on tiny vectors was 0.005](bug-tiny-vectors-filtered-recall.md)
- [79: the graph's recall on tiny vectors was 0.004, and the metric said 1.0](bug-tiny-vectors-graph-recall.md)
- [80: an index of tiny vectors from 0.1.0 kept a recall of 0.003](bug-upgrade-keeps-useless-index.md)
- [81: a rebuilt graph served before it was calibrated](bug-graph-rebuild-dot-recall.md)
- [82: a small collection was no longer scanned exactly after an overwrite](bug-small-collection-not-exact.md)
- [83: a stray quote in CSV dropped rows, with exit status 0](bug-csv-unclosed-quote-drops-rows.md)
- [84: Spark's 9999-12-31 was imported as a date in 1816](bug-parquet-int96-wraps.md)
- [85: concurrent `.npy` imports overwrote each other's rows](bug-concurrent-npy-imports-overwrite.md)
- [86: an import beside `export --overwrite` stored vectors under other ids](bug-npy-pair-mismatch.md)
- [87: two concurrent `.npy` exports left a mismatched pair](bug-npy-concurrent-exports-mismatch.md)
- [88: an `.npz` took other rows' attributes from an earlier export](bug-npz-foreign-metadata.md)
- [89: the CSV id `17.0` duplicated row `17`](bug-csv-float-id.md)
- [90: `part-10` was read before `part-2`](bug-parquet-directory-order.md)
- [91: a partition of a Delta table imported its deleted rows](bug-parquet-delta-partition-deleted-rows.md)
- [92: a skipped CSV row turned the other rows' values into text](bug-csv-skipped-row-changes-types.md)
- [93: an infinite Parquet time was stored as the text of an error](bug-parquet-infinite-time-error-text.md)
- [94: `.npz` dates became integers, and `(n, 1)` arrays were dropped](bug-npz-columns-changed.md)
- [95: a named pandas index was dropped without a message](bug-parquet-named-index-dropped.md)
- [96: an export in a directory like `date=…` imported with another attribute](bug-export-in-dated-directory.md)
- [97: the byte-order mark of an appended gzip member entered an id](bug-csv-gzip-append-changes-id.md)
- [98: a categorical Parquet column aborted the import](bug-parquet-categorical-abort.md)
- [99: an import over 5 Mbit/s or less failed](bug-import-slow-uplink-fails.md)
- [100: `bulk_load` raised, and its batches committed afterwards](bug-bulk-load-commits-after-error.md)
- [101: a repeat after `OUTCOME_UNKNOWN` reported an applied write as not applied](bug-repeat-reports-not-applied.md)
- [102: another thread's slow upload made an applied write raise `INVALID_ARGUMENT`](bug-stream-timeout-refuses-applied-write.md)
- [103: a retry at exactly 32 MiB reported an applied write as not applied](bug-retry-exceeds-request-limit.md)
- [104: the help-desk example overwrote a newer token](bug-helpdesk-overwrites-newer-token.md)
- [105: a float32 operand missed equal rows](bug-float32-filter-misses-rows.md)
- [106: a pytz datetime was stored one hour off](bug-pytz-datetime-shifts-instant.md)
- [107: times, nullable integers and dataclasses were stored changed](bug-attribute-values-change.md)
- [108: a NumPy timestamp killed the client's process](bug-datetime64-aborts-process.md)
- [109: LangChain inverted relevance on an `l2` collection](bug-langchain-relevance-ignores-metric.md)
- [110: LangChain's MMR search omitted a row that was being updated](bug-langchain-mmr-drops-updated-row.md)
- [111: LangChain replaced the id 0](bug-langchain-replaces-id-zero.md)
- [112: LangChain's delete ignored `conditions`](bug-langchain-delete-ignores-conditions.md)
- [113: LangChain could not add again after `delete_collection`](bug-langchain-store-never-recreates-collection.md)
- [114: one killed worker blocked `bulk_load` in all forked workers](bug-killed-worker-blocks-bulk-load.md)
- [115: one failed thread start disabled a Python connection](bug-thread-start-failure-disables-client.md)
- [116: a read's retry waited on a paused node](bug-read-retry-stalls-on-paused-node.md)
- [117: the Rust client kept the index nodes of a lost cluster](bug-rust-client-keeps-stale-index-nodes.md)
- [118: clients never used a replica that returned at a new URL](bug-seed-hides-moved-replica.md)
- [119: the Python keepalive aborted a slow upload](bug-keepalive-aborts-slow-upload.md)
- [120: a write with a long timeout got `REQUEST_EXPIRED` after a 130 s outage](bug-long-write-expires-in-outage.md)
- [121: a purge succeeded while staged parts kept the deleted rows](bug-purge-leaves-staged-parts.md)
- [122: a slow export kept deleted data of all collections past the retention](bug-slow-export-keeps-deleted-data.md)
- [123: the source of a state transfer kept the files of deleted rows](bug-transfer-source-keeps-deleted-files.md)
- [124: an interrupted `member replace` still removed its member later](bug-interrupted-replace-continues.md)
- [125: the quorum alert missed a replica that was cut off or out of space](bug-quorum-alert-misses-cut-off-replica.md)
- [126: `status` showed another cluster's node as a ready member](bug-status-ignores-node-identity.md)
- [127: a single node whose address had changed could not grow](bug-growth-after-address-change.md)
- [128: a restart silently cancelled a `rebuild`](bug-restart-cancels-rebuild.md)
- [129: overwrites filled the disk despite the alarm](bug-overwrites-fill-disk.md)
- [130: without a leader, index nodes held requests for their whole timeout](bug-index-node-waits-without-leader.md)
- [131: an index node refused a valid JSON write](bug-index-node-refuses-valid-json-write.md)
- [132: one large write left an index node's forwarding at idle priority](bug-index-node-forwarder-idle-priority.md)
- [133: readers above the documented minimum rate were closed](bug-slow-reader-closed-early.md)
- [134: a huge delete or a wide update resets all shard copies](bug-large-delete-fails-sharded-searches.md)
- [135: three of four replicas dropped the old layout](bug-relayout-vacates-most-replicas.md)
- [136: a new cluster admitted the old one's index nodes](bug-index-nodes-of-old-cluster-join-new-map.md)
- [137: tiny vectors all landed in one shard, and the map never settled](bug-tiny-vectors-one-shard.md)
- [138: stopped members' wrong clocks still counted](bug-stopped-member-clock-still-counts.md)
- [139: HTTP refuses one attribute key that gRPC accepts](bug-http-refuses-raw-value-key.md)
- [`--overwrite` kept a file's mode, but not its owner or group](bug-overwrite-changes-file-group.md)
- [`--skip-invalid` skipped 889 valid rows between two stray quotes as one](bug-csv-stray-quotes-skip-valid-rows.md)
- [`..` in a path dropped partition columns](bug-parquet-parent-path-drops-partition.md)
- [A `.npy` export under `flock DIRECTORY` never ended](bug-npy-export-deadlocks-under-flock.md)
- [A checkpoint from a 0.2.0 source replaced the last copy of lost writes](bug-old-source-overwrites-last-copy.md)
- [A checkpoint with wrong rows still affects its receiver](bug-refused-checkpoint-affects-receiver.md)
- [A connection refused deletes after the cluster version had risen](bug-connection-keeps-old-cluster-version.md)
- [A connection without stream ids was never replaced](bug-exhausted-stream-ids-fail-proxied-requests.md)
- [A copy from between a shrink and a regrowth leads alone while its peers are down](bug-regrown-copy-acknowledges-lost-write.md)
- [A copy from between a shrink and a regrowth led alone beside running peers](bug-regrown-copy-ignores-running-peers.md)
- [A copy skipped a rebuild if one snapshot also renamed the collection](bug-snapshot-rename-hides-rebuild.md)
- [A copy that missed `restore --replace` and a rebuild was discarded](bug-snapshot-rename-discards-copy.md)
- [A CSV column got a different type in each file of one import](bug-csv-parts-get-different-types.md)
- [A damaged replica ends its dispute when the opponent loses the end of its log](bug-shortened-log-ends-dispute.md)
- [A dispute can outlast the emptying of the wrong replica](bug-dispute-outlasts-emptied-opponent.md)
- [A diverged node's report stopped a healthy majority](bug-diverged-report-fences-majority.md)
- [A doubled quote in one row let stray quotes merge two others](bug-doubled-quote-allows-merged-rows.md)
- [A first layout on index nodes above their memory alarm stopped all upserts](bug-first-layout-stops-writes.md)
- [A float32 array operand got extra elements](bug-float32-array-operand-changes.md)
- [A follower that reaches only the leader delays or refuses large updates](bug-partial-partition-refuses-updates.md)
- [A follower with older versions of rows skips the memory check of an update](bug-stale-follower-skips-update-admission.md)
- [A forwarded search keeps running after its caller has left](bug-forwarded-search-survives-disconnect.md)
- [A founder that returns to its machine from before a growth leads alone](bug-sole-voter-record-survives-growth.md)
- [A fully quoted file was refused if an empty line preceded its header](bug-empty-line-hides-quoted-header.md)
- [A joining node refused a restore for the cluster version](bug-joining-node-refuses-restore.md)
- [A killed index node skipped a `rebuild` that it had missed](bug-killed-copy-skips-rebuild.md)
- [A lagging follower admitted an update that aborted the majority](bug-lagging-replica-admits-wide-update.md)
- [A lagging node accepted creations beyond 10,000 collections](bug-lagging-node-exceeds-collection-limit.md)
- [A LangChain delete that had partly applied raised a "did not apply" code](bug-langchain-partial-delete-reports-not-applied.md)
- [A leader that only a minority can connect to keeps leading](bug-unreachable-zone-keeps-leader.md)
- [A leader whose port was unreachable kept leading](bug-unreachable-leader-keeps-leading.md)
- [A leader with a load mismatch acknowledges writes that are then lost](bug-mismatched-leader-loses-write.md)
- [A leader without a quorum blocked `proceed-without`](bug-quorumless-leader-blocks-proceed-without.md)
- [A load mismatch hides a dispute, and a wrong row replaces the intact copies](bug-load-mismatch-hides-dispute.md)
- [A long batch search filled the memory of a log node](bug-long-batch-pins-log-node.md)
- [A long batch search kept overwritten rows until writes were refused](bug-long-batch-pins-overwrites.md)
- [A member refused to start if its member history was damaged with its log](bug-damaged-history-blocks-refill.md)
- [A member started without seeds if its checkpoint predated the growth](bug-seedless-member-starts-after-crash.md)
- [A member that returned after `proceed-without` made an index node keep lost rows](bug-returning-member-keeps-lost-rows-in-shard.md)
- [A member that returned after `proceed-without` served lost rows under a valid token](bug-returning-member-relabels-lost-rows.md)
- [A merged token hid a write that a forced recovery lost](bug-merged-token-hides-lost-write.md)
- [A new member took all index nodes of its zone, and three copies of a shard became one](bug-new-member-collapses-shard-copies.md)
- [A new single node occasionally never finished its start](bug-single-founder-never-votes.md)
- [A node's own reserve raised a disk alarm that stayed](bug-reserve-raises-lasting-disk-alarm.md)
- [A NumPy date operand missed stored midnights](bug-numpy-date-operand-misses-midnight.md)
- [A NumPy date was sent as a midnight time](bug-numpy-date-becomes-midnight.md)
- [A Parquet JSON column was stored as its text](bug-parquet-json-column-stays-text.md)
- [A Parquet `VARIANT` was stored as its binary encoding](bug-parquet-variant-imports-encoding.md)
- [A Polars Series lost its nanoseconds](bug-polars-nanoseconds-truncated.md)
- [A purge during a rebuild deleted the saved index](bug-purge-during-rebuild-drops-index.md)
- [A purge missed entries that a follower had not flushed](bug-purge-misses-unflushed-entries.md)
- [A purge succeeded in the middle of a shard copy's snapshot](bug-purge-during-shard-snapshot.md)
- [A purge that timed out on a copy's indexes left its deleted rows](bug-purge-timeout-leaves-rows.md)
- [A purge through a lagging replica omitted a new member](bug-purge-omits-new-nodes.md)
- [A Python write waited on three paused nodes](bug-write-stalls-on-three-paused-nodes.md)
- [A read during a state transfer returned an invalid token](bug-state-transfer-issues-invalid-token.md)
- [A reflection call without a key still held 115 MiB](bug-keyless-reflection-holds-memory.md)
- [A refused `Multiplex` stream kept its connection window](bug-refused-stream-keeps-window.md)
- [A refused write left the session before the state that refused it](bug-refused-write-leaves-token-behind.md)
- [A removal just after a restart succeeded, and the node then took a shard's only copy](bug-restart-undoes-node-removal.md)
- [A removed index node took copies again after a pause](bug-removed-node-rejoins-after-pause.md)
- [A removed leader kept committing writes](bug-removed-leader-counts-acknowledgements.md)
- [A removed node counted as a seed for growth](bug-removed-seed-admits-old-disk.md)
- [A removed node reported "catching up"](bug-removed-node-reports-catching-up.md)
- [A repair takes a surviving index node past its memory limit](bug-repair-overfills-survivor.md)
- [A repaired replica offers a checkpoint that no peer can install](bug-repaired-replica-offers-damaged-checkpoint.md)
- [A repaired replica repeats a write's result from its damaged rows](bug-repaired-replica-repeats-wrong-result.md)
- [A repeat of an applied write got `OVERLOADED` while space was low](bug-repeat-refused-for-space.md)
- [A replica that caught up by a state transfer skipped a `rebuild`](bug-state-transfer-skips-rebuild.md)
- [A replica that loaded changed rows sends them as a checkpoint](bug-load-mismatch-source-spreads-rows.md)
- [A replica with a load mismatch keeps serving its wrong row](bug-load-mismatch-serves-wrong-row.md)
- [A replica with a load mismatch never finishes a state transfer](bug-damaged-file-blocks-state-transfer.md)
- [A replica without a quorum keeps deleted rows in its log past the retention](bug-uncommitted-tail-blocks-retention.md)
- [A restart during a rebuild to another kind built the new index twice](bug-restart-builds-new-kind-twice.md)
- [A restarted divergent replica was never rebuilt](bug-divergent-replica-never-rebuilt.md)
- [A restarted log node could load a wrong write limit](bug-saved-write-limit-is-wrong.md)
- [A restore fails `/readyz` on all index nodes at once](bug-restore-fails-index-node-readiness.md)
- [A restore made `/readyz` fail on every replica at once](bug-restore-fails-readiness-everywhere.md)
- [A restore that did not fit the index nodes stopped all searches](bug-oversized-restore-stops-searches.md)
- [A resumed node of an abandoned epoch marked the healthy majority as diverged](bug-running-abandoned-node-stops-majority.md)
- [A returning replacement does not stop a revived membership whose log is shorter](bug-short-fork-keeps-serving.md)
- [A revived founder was not stopped if it reused its own term](bug-same-term-fork-goes-undetected.md)
- [A revived membership that makes its own change is not stopped](bug-changed-fork-is-never-stopped.md)
- [A revoked key gave `UNAVAILABLE` while half of the seeds were down](bug-revoked-key-reports-unavailable.md)
- [A row that was skipped for its id changed column types](bug-csv-skipped-id-changes-types.md)
- [A second leader stall within 3 s takes up to 2 s to fail over](bug-second-stall-delays-failover.md)
- [A second merge across epochs dropped the session's newest row](bug-merged-token-drops-newest-row.md)
- [A seed that is an alias is not awaited after it has moved to a new member](bug-moved-alias-revives-membership.md)
- [A semicolon in a file's only multiline note made `import` refuse it](bug-valid-multiline-csv-is-refused.md)
- [A sharded cluster paced no bulk write, and its searches failed](bug-sharded-bulk-writes-are-not-paced.md)
- [A sharded search keeps running after its caller has left](bug-abandoned-search-runs-on-shards.md)
- [A short outage made a replica that was too small drop the old layout](bug-small-replica-vacated-in-outage.md)
- [A shrink to a divergent replica made its wrong rows the only ones](bug-shrink-clears-divergence.md)
- [A single node stays disputed after the restore that its status asks for](bug-restore-keeps-load-mismatch.md)
- [A single node whose seeds name an index node does not restart](bug-index-node-seed-blocks-single-node.md)
- [A single node without `log/` started as an empty database](bug-missing-log-directory-founds-database.md)
- [A single search of over 6 s loses its watermark between its rounds](bug-long-search-loses-watermark.md)
- [A slow link to one node failed large requests](bug-one-slow-node-fails-requests.md)
- [A small delete ended an index node's alarm, and the resumed load destroyed its copy](bug-small-delete-lets-load-destroy-copy.md)
- [A small replica blocked a change of layout](bug-small-replica-blocks-relayout.md)
- [A sole voter from an earlier release set its damaged rows aside](bug-upgraded-sole-voter-drops-rows.md)
- [A staged duplicate that waited during `purge` logged a deleted row](bug-queued-duplicate-logs-purged-row.md)
- [A valid CSV file was refused for citations in its text](bug-csv-citations-refused.md)
- [A write that is too large for the index nodes timed out without naming the accepted size](bug-oversized-write-reports-unknown-outcome.md)
- [A write that waited during `proceed-without` accepted the token of a lost write](bug-write-accepts-lost-token.md)
- [A write with a caller's `request_id` never reported `INVALID_TOKEN`](bug-own-request-id-hides-invalid-token.md)
- [A wrong replica served indefinitely against two intact ones](bug-unverified-replica-keeps-wrong-rows-serving.md)
- [After a power loss, a single node misses the loss of its log's end](bug-power-loss-hides-lost-log-tail.md)
- [After a recovery under a fast clock, two branches shared an epoch](bug-future-epoch-makes-recoveries-collide.md)
- [After an upgrade from 0.2.0, off-topic recall in a graph was 0.75](bug-upgraded-graph-lacks-strata.md)
- [After an upgrade, one stale seed keeps all rebooted members down](bug-upgrade-waits-for-removed-seed.md)
- [After `member remove` and `member add`, one zone could hold all copies of a shard](bug-readded-replica-has-no-index-nodes.md)
- [After `member remove`, rebooted members waited for the removed seed](bug-reboot-after-remove-waits-for-seed.md)
- [After `member replace`, one old disk revived the old membership for good](bug-replace-revives-old-members.md)
- [After the loss of the oldest zone, every member command is refused](bug-lost-zone-blocks-member-commands.md)
- [An `.npz` with ids lost the attributes of its metadata file](bug-npz-with-ids-ignores-metadata.md)
- [An abandoned epoch from a fast clock stopped the healthy majority](bug-clock-reset-reverses-recovery-epochs.md)
- [An administrative request through an index node never ended if its log node fell silent](bug-admin-request-hangs-on-index-node.md)
- [An aligned CSV file keeps its padding](bug-csv-aligned-quoted-vectors.md)
- [An Arrow `date64` operand missed stored midnights](bug-arrow-date64-operand-misses-midnight.md)
- [An expired certificate on the leader alone failed `/readyz` on every node](bug-leader-certificate-stops-shards.md)
- [An export that was suspended for over 60 s failed](bug-suspended-export-fails.md)
- [An import from a named pipe hung](bug-import-named-pipe-hangs.md)
- [An import of one topic passes the write limit, and the shard's copy is discarded](bug-one-topic-import-discards-shard.md)
- [An incomplete layout filled the spare, and a lost shard was never rebuilt](bug-partial-layout-blocks-spare.md)
- [An index node ended a running `count` after 1.1 s although it had no `timeout_ms`](bug-index-node-ends-reads-without-timeout.md)
- [An index node refused a strong read while it connected to a log node](bug-strong-read-refused-while-connecting.md)
- [An index node stayed in an abandoned epoch with a higher number](bug-index-node-stays-in-abandoned-epoch.md)
- [An index node that missed a member's replacement joined another cluster](bug-stale-member-list-joins-other-cluster.md)
- [An index node's `get` with `on_lag: fail` waited for a silent log node](bug-index-node-get-waits-on-lag-fail.md)
- [An index node's strong search with `on_lag: fail` outwaited the node's cutoff](bug-strong-search-waits-after-cutoff.md)
- [An index saved during a `rebuild` request counted as its result](bug-concurrent-save-cancels-rebuild.md)
- [An intact replica that is down during a dispute cannot win it](bug-intact-replica-cannot-win-dispute.md)
- [An old member list left a client without a usable node](bug-old-member-list-strands-client.md)
- [An outage of the index nodes clears their memory alarm, and no copy fits afterwards](bug-index-outage-clears-memory-alarm.md)
- [An overestimate of arrays blocked the first layout](bug-array-estimate-blocks-first-layout.md)
- [An overestimate of arrays kept a spare from rebuilding a lost shard](bug-array-estimate-blocks-repair.md)
- [An unacknowledged write made a second `proceed-without` fail](bug-superseded-write-blocks-second-recovery.md)
- [Another secured cluster at one seed failed requests with `UNAUTHENTICATED`](bug-foreign-seed-with-keys-fails-requests.md)
- [Arrow and masked arrays lost time zones and nulls](bug-arrow-array-values-change.md)
- [`attributes=frame.to_struct()` cut Polars times to microseconds](bug-polars-attribute-rows-lose-nanoseconds.md)
- [`backup --overwrite` during a restore put rows into other collections](bug-restore-reads-replaced-backup.md)
- [`backup` and `export` never ended if their node fell silent](bug-backup-hangs-on-silent-node.md)
- [`backup` and `export` wait 20 s if the first URL is a removed node that still runs](bug-backup-waits-for-removed-node.md)
- [Beside many small rows, the history of large rows raised the memory alarm](bug-small-rows-hide-large-history.md)
- [Bulk writes to many collections made searches fail](bug-bulk-writes-to-many-collections-add-up.md)
- [Cancelled reads counted as server failures](bug-cancelled-reads-fire-failure-alert.md)
- [Chunks of a pandas frame get each other's range index](bug-parquet-range-attribute-wrong-without-hive.md)
- [`cluster up --replicas 1` could not grow](bug-cluster-up-cannot-grow.md)
- [`cluster up` keeps waiting after a voter's exit has left no quorum](bug-cluster-up-waits-without-quorum.md)
- [`cluster up` stopped a serving majority when one node died during a restart](bug-cluster-up-stops-after-early-death.md)
- [`cluster up` waited forever for a member that does not vote](bug-cluster-up-counts-learners.md)
- [`cluster up` waits for a seed without naming it](bug-cluster-up-hides-awaited-seed.md)
- [Commands stayed with a first URL that had no leader](bug-commands-stay-with-leaderless-node.md)
- [Concurrent creations stalled a leader with many collections](bug-concurrent-creations-stall-leader.md)
- [Concurrent updates that add attributes to the same rows time out](bug-concurrent-growing-updates-time-out.md)
- [Copies on dead index nodes suppressed the memory alarm](bug-dead-copies-suppress-memory-alarm.md)
- [CSV rows with the missing id `NA` overwrote each other](bug-csv-missing-ids-merge-rows.md)
- [Deleting the long rows of a collection freed no disk space](bug-deleted-long-rows-keep-disk.md)
- [During an upgrade, a cut-off node held writes until their timeout](bug-mixed-cluster-cut-off-write-waits.md)
- [During an upgrade, `proceed-without` marked an intact participant as diverged](bug-mixed-recovery-diverges-survivor.md)
- [Equality with a float32 array counts as two conditions](bug-array-operands-exceed-condition-limit.md)
- [Every purge failed after an index node's disk had been full](bug-purge-fails-after-full-index-disk.md)
- [Forced recoveries by two releases marked the healthy majority as diverged](bug-mixed-recoveries-stop-majority.md)
- [Founding a cluster from restored rows could fail a debug assertion of Raft](bug-founding-from-rows-fails-assertion.md)
- [Four clients with batches failed single searches on nodes with their own cores](bug-ordinary-batches-fail-sharded-searches.md)
- [From 85% of a node's memory, its alarm outlasts scattered deletes](bug-high-memory-alarm-ignores-deletes.md)
- [If no seed names a replacement, one old disk revives the old membership](bug-unnamed-replacement-loses-writes.md)
- [`import notes/*` gave all partitions the same ids](bug-parquet-glob-repeats-range-index.md)
- [In uWSGI workers, every request of an inherited Python client timed out](bug-uwsgi-worker-inherits-dead-connections.md)
- [LangChain's `add_documents` stored nothing from an iterator](bug-langchain-drops-document-iterator.md)
- [LangChain's time-weighted retriever could not add documents](bug-langchain-add-refuses-retriever-arguments.md)
- [Members that reboot just after a removal wait for the removed node](bug-reboot-after-remove-awaits-removed-voter.md)
- [NaN in `DataFrame.attrs` dropped a named range index](bug-parquet-nan-attrs-drop-index.md)
- [`NOT_FOUND` from `Dump` had no token](bug-dump-not-found-lacks-token.md)
- [Off-topic filtered searches on a graph had a recall of 0.8](bug-graph-off-topic-filtered-recall.md)
- [Off-topic recall was 0.82 among large groups of near-duplicates](bug-near-duplicate-off-topic-recall.md)
- [On a graph under `l2`, searches missed the shortest rows](bug-graph-short-rows-lose-edges.md)
- [On a graph, off-topic recall was 0.8 for some seconds after a large delete](bug-graph-recall-after-mass-delete.md)
- [On a graph, rare queries between two topics missed the recall](bug-graph-two-topic-recall.md)
- [On a slow link, hedges made every large read time out](bug-slow-link-hedges-fail-reads.md)
- [On shards, rare queries between two topics had a recall of 0.85](bug-two-topic-queries-skip-shards.md)
- [On slow links a strong read spends half of its timeout on a forward](bug-slow-link-strong-read-wastes-timeout.md)
- [On slow links, a node whose indexes lag gets no strong answer from a peer](bug-slow-link-lagging-node-refuses-strong-read.md)
- [On slow links, index nodes fail every strong search](bug-index-node-strong-read-fails-on-slow-links.md)
- [On the default index, rare queries between two large topics had a recall of 0.92](bug-partitioned-two-topic-recall.md)
- [One binary id that is not UTF-8 ended an import despite `--skip-invalid`](bug-invalid-binary-id-aborts-import.md)
- [One delete with over 1,024 array equalities stopped all replicas](bug-array-delete-filter-stops-all-replicas.md)
- [One deleted row ended the first layout's wait for memory](bug-one-delete-activates-first-layout.md)
- [One follower with a memory alarm refused large updates](bug-minority-alarm-refuses-updates.md)
- [One name with a long suffix put all counters in text order](bug-suffixed-name-reverses-counters.md)
- [One old disk made the node with the newest epoch stop as diverged](bug-old-disk-diverges-newest-epoch.md)
- [One slow clock and a restart made the tokens of lost writes valid](bug-slow-clock-validates-lost-tokens.md)
- [One temporary read error cut a replica's log for good](bug-transient-read-error-cuts-log.md)
- [One write larger than the index nodes' free memory makes them discard their copies](bug-large-write-discards-index-copies.md)
- [Only the first array of a `.npy` file saved in batches was imported](bug-npy-appended-arrays-dropped.md)
- [Padded CSV kept quotes in values and spaces in ids](bug-csv-padded-cells-change-values.md)
- [Parquet import dropped the keys of a map's null values](bug-parquet-drops-nested-nulls.md)
- [Parquet maps with integer keys were refused, and three errors named no column](bug-parquet-map-keys-refused.md)
- [Parquet names that sort by time as text were reordered](bug-parquet-sortable-names-misordered.md)
- [Partitions got each other's values of a range index](bug-parquet-repeated-range-attribute-wrong.md)
- [Partitions of equal size all got the same ids](bug-parquet-repeated-range-index-loses-rows.md)
- [Plain searches with `k` 5 overloaded a graph](bug-graph-small-k-overloads.md)
- [Polars series and tables were refused as values](bug-array-protocol-values-refused.md)
- [`proceed-without` marked an intact participant as diverged](bug-proceed-without-diverges-survivor.md)
- [`purge` failed if a copy of a shard was removed meanwhile](bug-purge-fails-for-removed-copy.md)
- [`purge` failed while a discarded copy awaited its rebuild, or waited without end](bug-purge-fails-for-discarded-copy.md)
- [`purge` failed while a restarted index node loaded its indexes](bug-purge-fails-while-indexes-load.md)
- [`purge` failed while an index node loaded a copy or had no active layout](bug-purge-fails-while-copy-loads.md)
- [`purge` left a late duplicate of a write in the logs](bug-purge-leaves-late-duplicate.md)
- [Recall at `k` 1 was 0.87 for 2,000 searches after other traffic](bug-best-hit-recall-after-other-traffic.md)
- [Recall at `k` 2 stayed at 0.93](bug-second-hit-recall.md)
- [Recovered entries replaced the last copy of an acknowledged write](bug-recovered-tail-overwrites-last-copy.md)
- [Removing the only voter with current seeds lets one old disk revive a membership](bug-removed-seed-owner-revives-membership.md)
- [Replacing the leader stops writes for as long as one follower lags](bug-leader-replacement-stalls-writes.md)
- [`restore --replace` accepted URLs of two clusters](bug-restore-accepts-two-clusters.md)
- [`restore` reported "nothing was restored" after it had replaced a collection](bug-restore-repeat-reports-nothing-restored.md)
- [`shards --wait` hung if its node died](bug-shards-wait-hangs-on-dead-node.md)
- [Small collections of tiny vectors keep the shard map from settling](bug-small-tiny-collections-never-settle.md)
- [Small updates of wide rows aborted a node in the attribute compactor](bug-small-updates-abort-compactor.md)
- [Some Parquet file names are read in neither text nor numeric order](bug-parquet-partial-padding-misorders.md)
- [Spaces in two column names trimmed all text](bug-csv-header-spaces-trim-text.md)
- [Staged writes that changed no row stayed in memory](bug-noop-staged-writes-leak-memory.md)
- [`status` did not name a full disk](bug-status-hides-full-disk.md)
- [`status` showed a restarted node as ready too early](bug-status-shows-restarted-index-node-ready.md)
- [Stray quotes merge an invalid row with a valid one](bug-csv-stray-quote-merges-invalid-row.md)
- [Stray quotes merged the rows `099` and `100` of a TSV file](bug-stray-quotes-merge-rows-with-mixed-ids.md)
- [Temporary read errors at the log's end lost acknowledged writes](bug-unreadable-tail-loses-acknowledged-writes.md)
- [The advice for replacing a failed node beside a reused URL stops the cluster](bug-readded-member-blocks-replacement.md)
- [The changelog understated how far failovers move commit timestamps](bug-failovers-accumulate-timestamp-lead.md)
- [The check for a cut-off node miscounted the quorum](bug-cut-off-check-miscounts-quorum.md)
- [The collection limit ignored acknowledged deletions and first results](bug-collection-limit-ignores-token-and-repeat.md)
- [The documented benchmark of the interfaces panicked](bug-replay-example-panics.md)
- [The documented nginx configuration deleted a collection twice](bug-nginx-repeats-collection-delete.md)
- [The history of copies raised the memory alarm](bug-history-raises-memory-alarm.md)
- [The history of log nodes raised the memory alarm](bug-log-node-history-raises-alarm.md)
- [The last instant of 9999 was imported as `+10000-01-01…`](bug-parquet-max-time-gets-year-10000.md)
- [The log of a deposed leader of 0.2.0 made the tokens of lost writes valid](bug-released-leader-validates-lost-tokens.md)
- [The log of a leader with a fast clock made the tokens of lost writes valid](bug-fast-leader-validates-lost-tokens.md)
- [The map never forgot the dead index nodes of a removed replica](bug-removed-replica-keeps-dead-index-nodes.md)
- [The numeric order of a directory let an older row win](bug-parquet-numeric-order-picks-older-row.md)
- [The planner refused a repair that fitted](bug-fitting-repair-is-refused.md)
- [The private fields of a dataclass were stored](bug-dataclass-private-fields-stored.md)
- [The recall metric did not fall with the real recall](bug-sampled-recall-never-falls.md)
- [The recovered log of a deposed leader made the tokens of lost writes valid](bug-deposed-leader-log-validates-lost-tokens.md)
- [The repeat of a large LangChain delete raised a "did not apply" code](bug-langchain-repeated-delete-reports-not-applied.md)
- [The Rust client left a write on three paused nodes](bug-write-stays-on-three-paused-nodes.md)
- [The staging collections of a restore counted toward the limit of collections](bug-staging-collections-count-toward-limit.md)
- [The witness check trusts seeds that a stopped voter no longer awaits](bug-stale-seed-report-revives-membership.md)
- [The write limit of a shard could exceed its nodes' free memory](bug-write-limit-exceeds-free-memory.md)
- [The write limit of a shard counted no memory for collections](bug-small-collections-exceed-write-limit.md)
- [Three smaller faults of the Python client](bug-python-client-leads.md)
- [Three steps of erasure and installation lacked a sync or an eviction](bug-missing-syncs-in-checkpoint-files.md)
- [Through an index node, a long write gets `REQUEST_EXPIRED` after an outage](bug-index-node-write-expires-in-outage.md)
- [`TidegateQuorumAtRisk` counted members without a vote](bug-quorum-alert-counts-learners.md)
- [`TidegateRequestFailures` counted requests between nodes](bug-failure-alert-counts-internal-requests.md)
- [Times in a Polars struct lose their nanoseconds](bug-polars-struct-loses-nanoseconds.md)
- [Two `--format npy` exports shared one metadata file](bug-npy-exports-share-metadata-file.md)
- [Under `dot`, a few long rows lowered the recall of filtered searches](bug-dot-long-rows-end-search-early.md)
- [Updates whose rows grow while they wait skip the memory check](bug-queued-updates-abort-replicas.md)
- [Whether a CSV cell was trimmed depended on the length of its row's id](bug-csv-trimming-depends-on-id-length.md)
- [Whole numbers in a decimal column lost digits](bug-parquet-decimal-integer-rounded.md)
- [With a `score_threshold`, recall stayed at 0.88](bug-score-threshold-recall.md)
- [With an `AsyncSession`, the LangChain store reported writes that it never sent](bug-langchain-async-session-drops-writes.md)
- [With one member down, one slow clock refused every write](bug-one-slow-clock-refuses-writes.md)
- [Writes that waited for a shard's memory blocked other requests](bug-waiting-upserts-block-other-requests.md)
