# Review of the tests that the redesigns changed

Several of the weaker tests below have [since been restored](vacuous-checks.md#tests-that-were-weaker-or-narrower).

A developer (a model) who wrote none of these changes read every removed or changed line of a Rust test between 779815f8 and 26b0dbc9.
Most follow a renamed interface. These changed a limit or the data:

| Test | Change | Verdict |
|---|---|---|
| `deletes_make_a_checkpoint_due_that_releases_their_disk_space` | 2.9 MB for 2,000 rows instead of 2.3 MB, after up to four checkpoints instead of one | Accepted, as a cost of [record files](../rows/record-files.md): a record never spans an extra page, and is moved before its file shrinks. 8,000 unreleased rows still fail it. |
| `a_single_node_loads_its_checkpoint_log_and_indexes` | The first start may insert 1,500 more rows | Accepted. They are the rows of the stored graph, which is rebuilt once. The second start keeps the old limit. |
| `a_search_keeps_its_recall_while_many_deleted_rows_precede_its_hits` | The promised recall instead of 1.0 | Accepted. The old figure tested the graph's fallback to an exact scan, and went with the graph. |
| `an_offset_in_every_component_changes_neither_recall_nor_list_lengths` | Mean list length of 115 to 172 instead of 80 to 120 lists | As strict: both ranges span a factor of 1.5. |
| `one_long_row_does_not_end_a_search_early_under_dot` | A larger fixed scan, on an index without a stopping rule | Weaker as a test of cost. The 5,999 hidden rows still exceed the scan. |
| `real_searches_that_miss_the_recall_are_reported_and_tighten_the_rule`, `extra_recall_is_reached_by_hard_searches` | 10,000 clusters instead of 3,000 and 300 | Accepted. Each asserts that the lax rule misses, so each needs hard data. The limits are the same. |
| Five tests of file transfers | Run at cluster version 3 | Accepted. Only that version copies files, and the row difference has tests of its own for resets, restarts and power loss. |

## Later changes

Another developer (a model), who wrote none of them, reviewed these at be353732.

### The shard planner

| Test | Change | Verdict |
|---|---|---|
| `a_thousand_nodes_join_in_a_few_maps_and_get_replicas_in_their_zones` | 2 shards instead of 10 | Was weaker. It now has both cases. |
| `uneven_searches_level_out_in_a_large_replica` | The busiest copy is judged among all replicas instead of within one | Weaker, and it hid a cost of [many copies](../shards/many-copies.md): one replica alone now has 1.90 times the mean load on a copy, against the old limit of 1.25. The whole cluster has 1.14. The test now also allows only 1.3 after the loss of any replica. |
| `hot_shards_get_the_nodes_of_cold_ones_and_keep_them_while_idle` | Two of three cases expect no further copy | Equally exact, of a weaker behavior: spares and second copies no longer relieve a hot shard. |
| `the_searches_of_saturated_nodes_move_nothing` | Expects 5 and 1 copies instead of 4 and 2 | It checked only the replica that rounds up. It now checks all three. |
| `a_small_difference_in_searches_moves_nodes_of_only_some_replicas` | 60% of the searches instead of 57% | Accepted. The threshold returned to that of 0.3.0. |
| `a_short_burst_on_one_shard_moves_nothing`, `nodes_are_reassigned_in_one_replica_at_a_time` | 6 nodes instead of 3 | As strict. With 3 nodes nothing could move any more. |
| The two tests of the automatic shard count | The counts of the new rule | As strict. `training_adds_shards_only_if_searches_ask_few` went with its feature. |

### Scripts that became Rust tests

Each removed script, except that of the status page, passed on a release build. None was put back, because those with a weaker replacement depend on timing.

| Script | Its replacement | Verdict |
|---|---|---|
| `drained_node_stays_leaving_after_restart` | The same steps on processes, without a pause | As strict |
| `dispute_with_dead_replica_stops_majority` | Three logs in one process, with either survivor | As strict |
| `one_second_round_trips_stop_writes` | Two logs of three in one process, with a strong read | Stricter in its steps, but **weaker** in time: the write has 40 s instead of 10. |
| `stalled_leader_disk_goes_unnoticed` | An injected stall | **Weaker:** no real `fsync` blocks, and a refusal of entries stands in for the limit on memory. It adds the handover and the recovery. |
| `bad_block_after_last_frame_stops_cluster` | A unit test of the log's files | **Weaker:** nothing checks that SIGTERM marks the log as closed, or that the cluster then serves. |
| `slow_clock_accelerates_timestamps` | A unit test of the clock | Exact, but **weaker:** it does not check that the store passes its cluster version. |
| `slow_uplink_copies_fail_write` | Unit tests of both clients' decision | **Weaker:** no test has the Python client read a real node's reports on a link that all nodes share. |
| `import_fails_after_link_slows` | One bulk write on a steadily slow link | **Weaker:** it runs no `import`, and the link never changes. No test covers the new `request_id` after `REQUEST_EXPIRED`. |
| `deleted_attribute_names_block_indexing` | An engine test that waits for the name's index | As strict, without timing |
| `status_page_fetches_all_collections` | The page's real requests in Chromium | Stricter |
| `busy_machine_starves_costly_requests`, `cpu_quota_defeats_idle_priority`, `metrics_scrape_stalls_searches` | Tests of the scheduler, and of the thread that does the work | **Weaker:** only a benchmark measures the latency. |

### Timeouts, data and allowances

| Test | Change | Verdict |
|---|---|---|
| `exhausted_node_ignores_deletes` | Waits 120 s instead of 45 | As strict for its bug: 0.3.0 still fails after 120 s. The alarm now ends after 5 s. The index's sweep alone can end it, so only `vacancies.rs` guards the compaction. |
| `a_hybrid_search_survives_a_change_of_text_attributes` | The client waits 90 s instead of 30 | As strict for its bug, which is an error in the answer. **Weaker** in time: it accepts any answer within the search's 60 s. |
| `large_batches_stall_during_rebuild` | Its setup waits 180 s instead of 60 | As strict. The checked timeouts are the same. |
| `a_node_that_is_filled_under_an_rlimit_restarts_and_recovers_by_a_delete` | 32 strings of 250 bytes instead of one of 8,000 | As strict for rows in memory. It no longer covers a node that is filled with long strings. |
| `schemathesis_checks.py` | Allows four more refusals | As strict for earlier requests: only `group_size` and the new keys can cause them, and `groups.rs` and `keys.rs` test both outcomes. The schema of `scope` could state its rule, and does not. |
| `.ci/isolate` | Starts a session | No assertion changed, and the exit status still passes through. Tests starve each other less, so CI is a weaker accidental test of overload. |
| `add_stopped_learner` | Its setup repeats a refused `member add` | As strict. The assertions are unchanged, and the refusal is right when a voter answers late. |
| `a_node_waits_for_its_peers_and_repairs_records_whose_rows_they_have_updated` | The peers shut down instead of being killed | Judged only by its author: it now always meets the later version, and also counts restarts and checks the logs. |

## A purge on a saturated disk

`keeps_promises_through_interrupted_transfers` failed once, beside a run with 50M rows: its purge had no answer after 90 s. An `fsync` then took 140 to 270 ms.
The same fault on that disk failed 4 of 8 times in the same way, and other purges took 35 to 49 s. With its files in memory and the same CPU load, all 4 runs passed, and a purge took 2 to 5 s.
So a purge probably needs over a hundred flushes in sequence; they were not counted. The test was not changed.

## Changes since the release candidate of 0.4.0

Checked by a model that wrote none of them, by reading each difference. Tests that only gained cases, assertions, fields or arguments are not listed.
[Its own three changes](tests-under-overload.md) and its restorations below have had [a second reader](vacuous-checks.md#the-previous-reviewers-changes).

### Weaker, and restored

| Test | Change | Restoration |
|---|---|---|
| `an_update_of_rows_with_many_values_fits_under_an_rlimit` | The update has 30 s instead of 5. | The 5 s now limit its CPU time. Slower waits between its steps would still pass. |
| `a_rebuild_that_a_state_transfer_skips_is_carried_out_once` | Cluster version 4 instead of 3 | A second test checks the rebuild at version 3. "Once" no longer holds there, because no image is saved. |
| `interrupted_import_ends_only_after_its_pending_batches` | It released the batch once the command had printed "waiting", so an exit just after that could pass. | It holds the batch for 1 s again, after both signals. |

### Narrower, and left

| Test | Change | Verdict |
|---|---|---|
| The simulation's fault injector | A founder with an empty log counts as a lost disk. | **Narrower:** it no longer loses another disk just after the founding. Such a cluster now waits for an operator by design, which `lost_logs.rs` tests for emptied majorities. |
| The same | It repeats the addition of a member that is still a learner after the faults. | **Weaker:** it does not check that the undone promotion was uncommitted. The checks of writes and rows are the same. |
| `a_slow_unreachable_or_stopped_relay_holds_up_no_other_follower` | Its count of the leader's bytes moved to the simulation. | The same sizes and limit. **Narrower:** there the follower was never a slow relay, and the cluster has no secret. The test still requires the catch-up. |
| `refuse_recovery_behind_learner` | The lagging voter first receives the learner's entry. | Right for the guard that it tests. A forced recovery [now also asks a learner](../../bugs/recovery-ignores-unknown-learner.md) that no remaining voter knows, and two tests in `learners.rs` cover that. |

### As strict

| Test | Change | Verdict |
|---|---|---|
| `a_minority_that_does_not_hear_the_leader_cannot_depose_it`, `a_leader_on_a_slow_link_hands_over`, `the_leader_stays_when_all_links_are_slow` | Moved to the simulation | The same faults, delay and 4 s, for six seeds, with commits in each second. They no longer use real sockets and threads. |
| `two_restored_founders_wait_for_peers_that_connect_late` and its twin | A discovery period of 40 s instead of the default | An assertion ties the default to the test's wait, and the next test still runs with it. |
| The two tests of `a_removal_that_leaves_only_…` | They repeat a removal after a retryable error. | A wrong removal would end in success or `NOT_FOUND`, and both fail the test. |
| `an_operator_chooses_between_branches_that_have_no_leader`, `old_disks_of_an_abandoned_epoch_do_not_stop_the_node_with_the_newest_epoch` | An added `proceed_without` | They assert the new wait of an emptied majority, and then the same rows. |
| `cluster_up_grows_with_the_future_members_as_seeds`, `cluster_restarts_without_a_member_that_does_not_vote` | The seed runs during the founding. | The founding now waits for it, which a new test checks. The assertions are the same. |
| `an_uncommitted_term_does_not_supersede_the_last_copy_of_a_committed_write`, `a_rebooted_node_waits_for_a_seed_that_was_an_alias_of_a_voter`, `add_stopped_learner`, Python's `get_leader_pid` | A race was removed from the setup. | The assertions are the same. |
| `a_repeat_of_a_write_or_of_a_staged_part_logs_no_rows` | It waits for the first copy in two logs. | That is a precondition. The checks of the repeats are the same. |
| `a_leader_with_a_load_mismatch_does_not_hand_over_to_another_such_replica` | It waits for a leader first. | The same 3 s and the same check. |
| `Node::pause`, its callers, and `runWhilePaused` | They wait until every thread has stopped. | Stricter: the copy of a paused node's directory is no longer retried. |
| Three Python tests of the connection's thread | They patch and observe `_thread` instead of `threading`. | They follow the client, with the same assertions and timeout. |
| `dump_rows` in `keys.rs`, and the checker's dump | They send `max_cluster_version`. | A new test covers a caller that sends none. |
| The checker's messages, and `check_schedule` | More evidence of a failure | No condition changed. |

## Changes from 07addaee to be27a1f5

Checked by a model that wrote none of them, by reading each difference. It ran no Rust test. Tests that only gained cases or assertions are not listed.

### Weaker or narrower

| Test | Change | Verdict |
|---|---|---|
| `the_start_advances_once_the_waiting_bytes_have_been_read` | Deleted with its rule | Was weaker. `busy_pipeline_stays_refused` now checks that [the refusals on a busy pipelining connection](../../bugs/pipelined-writes-refused-after-pause.md) end. In one run with 8 outstanding writes, 44 were refused before the node closed the connection, and none at 07addaee. |
| `a_repeat_of_each_command_gets_its_first_result_under_overload` | It sends the refused repeat until one is shed. | **Weaker:** a node that sheds only some repeats passes. Every answer must still be the first result. |
| `state_transfer_comes_from_a_follower_resumes_and_keeps_deletes` | The leader is blocked until the follower has reported. | **Narrower:** a node that has just restarted can still download from the leader. The manual promises no source. |
| `multiline_text_with_delimiters_is_accepted` | One note gained a word. | **Narrower,** as the product is: the old note is [now refused](../../bugs/csv-stray-quote-merges-short-row.md), which a new test asserts. |
| The check for panics in the logs | It ignores the shutdown panic of release 0.3.0. | **Weaker** for the old nodes of a fault run with an upgrade. The same panic of this build still fails, which a unit test checks. |

### Deleted scripts

Each passed once on a release build with the fixes. The last three had weaker replacements, and are back in `fixed`, unchanged.

| Script | The test of its case | Verdict |
|---|---|---|
| `csv_stray_quote_merges_short_row` | `comma_separated_line_with_another_id_needs_evidence_of_quoting` | As strict. It has both cases, and calls the reader instead of the command. |
| `increment_after_directory_rollback` | `increment_is_refused_if_its_base_has_an_undone_change` | Stricter: it requires the refusal, also after an undone delete. |
| `damaged_record_stops_single_node` | `a_single_node_refuses_writes_that_need_damaged_rows_and_recovers_after_their_deletion` | Stricter in its checks. A rebuild at the start reads the damage, instead of a training on a running node. |
| `load_mismatch_missed_for_rows_with_records` | `scrubbing_finds_a_wrong_record_with_a_valid_crc_and_the_replica_is_rebuilt`, and two tests of the store | **Weaker** in time, with 90 s instead of 5. It adds the rebuild, but has three nodes instead of one. |
| `unacknowledged_leader_blocks_recovery` | `a_leader_without_an_acknowledgement_is_forgotten_after_the_contact_timeout` | Exact, but **narrower:** its Raft metrics come from no real election. |
| `unsaved_long_values_block_layout` | `little_free_memory_makes_a_checkpoint_due_and_the_writer_wait_for_the_running_one` | **Weaker:** it has one store, and no index node or layout. |

### As strict, or stricter

| Test | Change | Verdict |
|---|---|---|
| The harnesses, and `test_known_bugs.py` | A panic or a failed wrapper fails the test. | Stricter |
| Eight refused upserts, the shutdown of a leader, the purge through a lagging replica, the token from the future, the queued updates, the stream's model | [They require one outcome.](vacuous-checks.md#checks-that-could-not-fail) | Stricter. The purge is repeated, but its failure used to pass. |
| The simulation's scenarios and its addition of members | A healed partition, a slow relay, a secret, fewer repeats | Stricter, with the same seeds and limits |
| `killed_import_overwrites_repeat`, `long_tautology_deletes_all_rows` | Moved to `fixed` | Stricter: they must pass. |
| `tautologies.rs` | It unwraps the guard's result. | Stricter: reaching the step limit no longer counts as "no tautology". |
| `assert_majority_stops_revived_founders`, `a_lost_write_is_reported` | They erase the flush records. | As strict. With the records the nodes now wait, which `lost_logs.rs` tests. |
| `found_with_two_of_five`, `members_are_founded_added_replaced_and_removed` | The seeds answer during the founding. | As strict. A new test covers the refusal beside a silent seed. |
| `another_version_repairs_nothing_and_the_next_start_reports_the_damage` | An update meets the damage, instead of a reader. | As strict. A reader now waits, which a new test covers. |
| `session_token_covers_every_answer_and_never_decreases`, and Python's mock node | A read below the token must fail. | Stricter. A write now returns the older token. |
| `restore_from_a_stalled_stream_sends_keepalives_and_handles_a_signal` | It expects SIGTERM instead of exit status 1. | As exact, of the new behavior |

### Promises

One sentence of `consistency.md` changed: only a read with a token from the future gets `NOT_READY`, and a write commits.
Read literally, the old sentence promised more. The behavior is the same: release 0.3.0, 07addaee and the new build each refused the read, and committed the write before the token's timestamp.
