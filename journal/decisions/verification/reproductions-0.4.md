# The testers' reproductions on release 0.4.0

Status: current

Independent testers left 201 scripts, one for each fault that they found in releases 0.1.0 to 0.3.0. They are kept outside this repository, and start
their own nodes. A developer (a model) who wrote none of the fixes ran all of them on a release build of be353732, with 0.3.0 as the old binary.
Each had four cores of a machine with a load average of 100 to 330.

## Result

No script showed a lost write or a wrong answer within the promises.

| Outcome | Scripts |
|---|--:|
| Passed the first run | 161 |
| Passed a second run, unchanged | 32 |
| Passed only when adapted | 7 |
| Accepted limit | 1 |

The machine's disk was full for six minutes of the first run. The scripts for limits, for shards and for 0.3.0 were therefore all repeated.
Many triggers are races, so one pass proves little.

### Scripts that do not pass unchanged

| Script | Why | With `--control` | Adapted |
|---|---|---|---|
| `reboot_with_member_down_stops_majority` | An [accepted limit](../../bugs/reboot-with-member-down-stops-majority.md) | Passes | |
| `relayout_vacates_most_replicas` | Long strings now move to disk, so the planner vacates no replica. The layout then never finishes, which is a [new bug](../../bugs/unsaved-long-values-block-layout.md). | The same | Passes with the same bytes in short strings |
| `unfit_layout_stops_repairs` | Long strings move to disk, so its layout fits | Passes | Passes with short strings |
| `stale_installation_rolls_back_rows` | A node starts no download while its log has stalled, nor, from cluster version 4, while its checkpoint has | The same | Passes at version 3 without the log's stall. Raft then restarts only after the installation, so **the race is not reached**. `a_stopped_instance_installs_no_checkpoint` covers it. |
| `helpdesk_overwrites_newer_token` | The example has another collection | The same | Passes |
| `version_skew_divergence` | It needs a patched build | It has none | Passes from 0.3.0, with `$match` as the unknown operator |
| `emptied_founder_diverges_without_fault` | Load, and [slower indexing](../indexes/regional-training.md): in two runs, the new nodes were not ready with 2M rows in 60 s | The same | Passes with a longer setup, in which they took 56 s. None of 741 answers was wrong. |
| `long_batch_never_finishes` | Load: its searches took 34 and 25 s, and its setup allows 20 | The same | Passes with 200,000 rows instead of 500,000 |

The variant `seeds_name_only_founders --stop-at-refusal` also fails. It now stops at five voters and rolls back three, which
[no rule can survive](../../bugs/half-of-voters-revive-membership.md). With six voters and the seeds that the refusal names, it passes.

### Scripts that passed their second run

| Cause of the first result | Scripts |
|---|---|
| Load | `cpu_quota_defeats_idle_priority`: a p99 of 649 ms, then 7 ms; its control found the machine too busy. It hides its quota from the node, and also passes with a `cpu.max`. `index_node_forwarder_idle_priority`: its control fails likewise. `new_long_vectors_missed_on_shards`: too slow, at a recall of 1.000. |
| A write failed while the disk was full; the script does not print the error | `slow_dns_blocks_peer_connections`, `slow_reader_closed_early`, `index_node_alarm_ignores_deletes` |
| The space alarm refused the setup | `deleted_attribute_names_block_indexing`, `metrics_scrape_stalls_searches`, `retry_without_request_id_restores_row`, `small_row_files_exhaust_mappings`, `stalled_leader_disk_goes_unnoticed`, `unreadable_row_file_stops_replica`, `batch_overloads_idle_cluster`, `endless_relayout_empty_collection`, `endless_training_two_collections`, `exhausted_log_node_expires_writes`, `index_node_keeps_old_log_node_urls`, `index_node_waits_without_leader`, `index_nodes_of_old_cluster_join_new_map`, `lagging_replica_never_fails_over`, `rebalance_discards_serving_copies`, `score_threshold_skips_shards`, `tiny_vectors_one_shard`, `wide_update_resets_all_copies`, `index_node_refuses_valid_json_write`, `index_node_unsent_limit`, `large_float_filter_blocks_node`, `multiplex_budget_deadlock`, `rlimit_alarm_never_ends`, `transfer_source_keeps_deleted_files`, `attribute_update_exhausts_memory`, `delete_filter_stalls_cluster` |

### What a pass no longer shows

- Four scripts need a mixed cluster with 0.1.0: `upgrade_drops_delete_if`, `upgraded_index_node_drops_delete_if`, `upgrade_delete_differs_from_read` and
  `restart_during_upgrade_stops_majority`. They pass from 0.3.0, which lacks their triggers. From 0.2.0 their setup fails, as such clusters are refused.
- `upgrade_keeps_useless_index` and `upgrade_shard_assignment` pass from 0.2.0 and 0.3.0. Their triggers are older files.
- The scripts for the graph now test the partitioned index.
- A script that fills the memory with long strings exerts less pressure than it did.

## The known faults of 0.3.0

*Passes* is the result of the fault's script in this run, also where a Rust test has [replaced it](changed-tests.md). A dash means that it has no script.
Each named test exists, but was not run for this table.

### Lost data and wrong answers

| Fault | State | Test | Script |
|---|---|---|---|
| [A founder's snapshot serves alone](../../bugs/snapshot-restores-founder-without-seeds.md) | Fixed; a limit if its peers are down | `machine_snapshots.rs` | Passes |
| [Three founders of six](../../bugs/half-of-voters-revive-membership.md) | Fixed | `three_founders_of_six_voters_do_not_recover_from_old_disks` | See above |
| [An empty `$nin`](../../bugs/empty-nin-deletes-all-rows.md) | Fixed | `ambiguous_deletes_are_refused` | Passes |
| [A retry restores a row](../../bugs/retry-without-request-id-restores-row.md) | Fixed; a limit behind a proxy | `delayed_writes.rs` | Passes |
| [One cookie](../../bugs/single-cookie-loses-token.md) | Fixed | `test_overlapping_requests.py` | - |
| [`backup -`](../../bugs/backup-writes-file-named-dash.md) | Fixed | `streams.rs` | - |
| [Nested paths](../../bugs/dotted-filter-misses-nested-rows.md) | Fixed | `nested_paths.rs` | - |
| [The own row loses ties](../../bugs/own-row-loses-ties.md) | Fixed | `an_own_row_wins_ties_with_and_without_shards` | Passes |
| [New long rows on shards](../../bugs/new-hub-rows-missed-on-shards.md) | Fixed | `varied_norms.rs` | Passes |
| [LangChain's `session=`](../../bugs/langchain-ignores-session.md) | Fixed | `test_langchain_sessions.py` | - |
| [Tokens of lost writes](../../bugs/stalled-leader-validates-lost-tokens.md) | Fixed | `the_later_entries_of_a_stalled_leader_validate_no_lost_token` | Passes |
| [Mixed clusters with 0.2.0](../../bugs/emptied-old-node-revives-abandoned-epoch.md) | Refused | `a_peer_of_an_earlier_release_is_refused_with_the_instruction` | Not run: needs such a cluster |
| [An upgrade forgets a dispute](../../bugs/upgraded-replica-forgets-dispute.md) | Fixed | `a_forgotten_dispute_is_found_again_before_any_state_transfer` | The same |
| [A wrong result is repeated](../../bugs/disputed-replica-repeats-wrong-result.md) | Fixed | `a_leader_with_a_wrong_stored_result_returns_that_of_the_majority` | Passes |
| [A duplicate logs a purged row](../../bugs/duplicate-after-purge-logs-deleted-row.md) | Fixed | `a_duplicate_after_a_purge_logs_no_rows` | Passes |
| [The graph's recall](../../bugs/graph-off-topic-recall-varied-norms.md) | The graph is removed | `off_topic_queries_keep_their_recall_among_varied_norms` | Passes |
| Lead: [a row's own vector](../../bugs/own-vector-skips-home-shard.md) | Confirmed, fixed | `every_row_is_the_best_hit_for_its_own_vector` | - |
| Lead: [hash order in tokens](../../bugs/token-drops-rows-in-hash-order.md) | Confirmed, fixed | `later_writes_displace_the_rows_of_one_write_in_upsert_order` | - |

The three [accepted limits](../../../docs/reference/limits.md#indistinguishable-cases) keep their tests, and their scripts still show them. The demo passes.
The fixes of retries, nested paths, repeats and recall have follow-up bugs in the journal. A [later check](section-a-check.md) tried to break the others too.

### Faults that grow with the data

| Fault | State | Test | Script |
|---|---|---|---|
| [A silent `/healthz`](../../bugs/healthz-silent-while-rows-load.md) | Fixed | `startup.rs` | Passes |
| [A transfer is repeated](../rows/state-transfer.md) | Fixed | `a_transfer_finishes_although_every_connection_is_reset_before_its_end`, `the_log_is_kept_for_a_silent_receiver_until_a_purge_requires_it` | Not run: it reads the files and log lines of a file copy |
| [A shard's snapshot is repeated](../rows/state-transfer.md#shard-copies) | Fixed by design; not shown at the full size and write rate | `the_ring_keeps_the_changes_during_a_snapshot_within_its_limit` | - |
| [Small row files](../../bugs/small-row-files-exhaust-mappings.md) | Fixed | `the_row_files_of_many_small_checkpoints_are_merged` | Passes |
| [An inflated reserve](../../bugs/filter-deletes-inflate-reserve.md) | Fixed | `filter_scans_make_a_checkpoint_due_but_need_no_disk_space` | Passes |
| [An unreadable block](../../bugs/unreadable-row-file-stops-replica.md) | Fixed | The script | Passes |
| [Retraining](../indexes/regional-training.md) | The peak of memory is fixed. A [load's batch](../system/real-size.md) still took 15 s at 50M rows. | `growth_never_causes_a_long_insert_or_a_peak_of_memory` | Not run: needs 10 GB of disk |
| [Deletes end no alarm](../../bugs/exhausted-node-ignores-deletes.md) | Fixed, except for ids and short attributes | The script, and `vacancies.rs` | Passes |
| [Deleted attribute names](../../bugs/deleted-attribute-names-block-indexing.md) | Fixed | `the_names_of_deleted_rows_make_room_for_names_that_were_refused` | Passes |

### Outages and stalls

| Fault | State | Test | Script |
|---|---|---|---|
| [A leader's disk hangs](../../bugs/stalled-leader-disk-goes-unnoticed.md) | Fixed | `a_leader_with_a_stalled_disk_reports_it_and_hands_over` | Passes |
| [Slow DNS](../../bugs/slow-dns-blocks-peer-connections.md) | Fixed | The script | Passes |
| [Round trips of 1 s](../../bugs/one-second-round-trips-stop-writes.md) | Fixed | `writes_and_strong_reads_succeed_at_round_trips_of_one_second` | Passes |
| Slow links: [writes](../../bugs/slow-uplink-fails-large-writes.md), [imports](../../bugs/import-fails-after-link-slows.md) | Fixed | `a_slow_upload_outlasts_the_keepalive_and_the_timeout_of_a_bulk_write` | Both pass |
| [A blocked log pipe](../../bugs/blocked-stderr-stops-cluster.md) | Fixed | The script | Passes |
| [Inodes](../../bugs/exhausted-inodes-stop-reads.md) and disk quotas | Fixed | The script, for inodes only | Passes |
| Bulk work: [a busy machine](../../bugs/busy-machine-starves-costly-requests.md), [a CPU quota](../../bugs/cpu-quota-defeats-idle-priority.md), [a scrape](../../bugs/metrics-scrape-stalls-searches.md) | Fixed | `every_class_keeps_its_minimum_share_on_a_busy_machine`, `no_period_exhausts_a_quota_and_most_of_it_is_used`, `large_changes_and_monitoring_are_encoded_on_the_unpaced_pool` | All pass |
| Bulk work on shards: [costly requests](../../bugs/costly-requests-fail-sharded-searches.md), [a large `k`](../../bugs/large-k-batches-fail-sharded-searches.md), [a rebuild](../../bugs/ordinary-batches-stall-during-rebuild.md) | **Open** | Four expected failures | Not run: they need idle cores |
| Slow filtered searches after a load | **Never reproduced.** A [likely cause](../indexes/first-models.md) is fixed at 64 dimensions, and remains at 768. | None | - |
| [A dispute with a dead replica](../../bugs/dispute-with-dead-replica-stops-majority.md) | Fixed; a limit if the third was behind the log | `a_stopped_replica_settles_a_dispute_after_a_purge_and_the_death_of_one_side` | Passes |
| [An unused bad block](../../bugs/unused-bad-block-stops-cluster.md) | Fixed; a limit after a power loss | `an_orderly_close_shows_the_later_blocks_of_only_its_segment_to_be_unused` | Passes |
| [A drained node](../../bugs/drained-node-stays-leaving-after-restart.md) | Fixed | `a_drained_node_that_restarts_at_once_joins_as_a_new_node` | Passes |
| [A slow clock](../../bugs/slow-clock-accelerates-timestamps.md) | Fixed | `changes_between_two_clocks_add_time_only_below_version_4` | Passes |
| [A returning member](../../bugs/unacknowledged-write-stops-returning-member.md), [a restored cluster](../../bugs/index-node-never-joins-restored-cluster.md) | **Open** | Two expected failures | Both show the bug |
| [Seven mismatches with contracts](../../bugs/platform-contract-mismatches.md) | Six fixed; `soft_ttl` is ignored on purpose | `buffers_share_memory_areas`, `metadata_may_be_as_large_as_an_http1_head`, `damaged_records.rs`. The entry names none for `EDQUOT` or for checkpoints. | - |

### Clients and tools

| Fault | State | Test | Script |
|---|---|---|---|
| [TypeScript types](../../bugs/openapi-types-refuse-filters.md) | Fixed | `openapi.test.ts` | - |
| [The status page](../../bugs/status-page-fetches-all-collections.md) | Fixed | `test_page_fetches_one_page_of_indexes` | - |
| [A forked worker](../../bugs/native-fork-hangs-python-worker.md) | **Open** | An expected failure | Not run |
| [Two revisions of a data frame](../../bugs/parquet-revisions-refused.md) | **Open** | An expected failure | Shows the bug |
