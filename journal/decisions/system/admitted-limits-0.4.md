# The limits that the manual admits in 0.4.0

A model compared each limit that 0.3.0 or 0.4.0 added with the manual, and looked up the named tests in the source. It ran no Rust test. *Run* marks a case
that it reproduced on the release candidate. The proposed fixes come from reading, and the rows of those that were built since have been updated. A limit whose parts differ has a row for each part.

| Verdict | Meaning |
|---|---|
| A | Fixed, and the promise is restored |
| B | Still stated, and no fix can exist |
| C | Still stated, and a fix is possible, even if it is hard or costs speed. Refusing an ambiguous input counts as a fix. |
| D | Only an unmet target for speed or scale |

## Added in 0.3.0

| # | Limit | Verdict | Test, argument or smallest fix |
|--:|---|:-:|---|
| 1 | A lost write's token is accepted after a stalled leader | A | `the_later_entries_of_a_stalled_leader_validate_no_lost_token`. For older tokens, see 57. |
| 2 | A repeat returns a damaged replica's result | A | `a_leader_with_a_wrong_stored_result_returns_that_of_the_majority` |
| 3 | An upgrade in a dispute spreads wrong rows | A | `a_forgotten_dispute_is_found_again_before_any_state_transfer` |
| 4 | An upgrade needs all nodes, and from 0.1.0 or 0.2.0 now a full stop | C | Restore the removed code for mixed clusters, or support a rolling path through 0.3.0. |
| 5 | Writes stop if a replica dies in a dispute, and the third can replay the log | A | `a_stopped_replica_settles_a_dispute_after_a_purge_and_the_death_of_one_side` |
| 6 | The same, and the third is behind the log | C | Nobody can tell whose rows are right, but a commit needs only the log. Let the third acknowledge entries while it keeps its old rows and serves nothing. |
| 7 | Writes stop at round trips of 1 s | A | `writes_and_strong_reads_succeed_at_round_trips_of_one_second`. The manual supports no slower link. |
| 8 | Two forced recoveries stop a cluster that has nodes of 0.2.0 | A | Such a cluster is refused (`a_peer_of_an_earlier_release_is_refused_with_the_instruction`), at the price of 4. |
| 9 | After a reboot every seed must answer, and an unreadable log waits for peers | B | A silent seed or an unreadable block may hold a later membership or an acknowledged write, and [looks the same if it does not](../../bugs/restart-during-refill.md). |
| 10 | A bad block after the log's end stops the cluster after an orderly shutdown | A | `an_orderly_close_shows_the_later_blocks_of_only_its_segment_to_be_unused` |
| 11 | The same after a power loss | C | Sync `flushed-end` before each acknowledgment. Blocks after it then hold no acknowledged entry. It costs a second fsync. |
| 12 | A returning member with an unacknowledged write stays stopped | C | It [cannot tell whether that write committed](../../bugs/unacknowledged-write-stops-returning-member.md), but the operator has accepted the loss. Move its whole directory aside, exempt from purges, and rejoin. |
| 13 | Silent seeds, diverged nodes and branches refuse `proceed-without` | B | Any of them may belong to a history that is still committing. Only the operator can say which one to give up. |
| 14 | Seeds must list all members; a restored founder waits only 4 s for later ones | B | Its disk and settings [equal those of a node that never grew](../../bugs/snapshot-restores-founder-without-seeds.md), which must start. |
| 15 | Each membership change ends with a rolling restart | C | Only `seeds` in a configuration file are reread. Give `--seeds` and `cluster up` a file too. |
| 16 | Member commands can be refused, and removed URLs are hard to reuse | C | Identify seeds and witnesses by an id for each admission, not by URL, so that a reused URL counts. |
| 17 | An earlier membership can revive if most disks are old or all its voters are retired | B | Those nodes have exactly the state that they had when they rightly served, and hear from no other. |
| 18 | A late duplicate puts purged rows back into the log | A | `fixed/duplicate_after_purge_logs_deleted_row.py` |
| 19 | Recall of 0.83 to 0.93 on some graphs | A | The graph is replaced; `fixed/graph_off_topic_recall_varied_norms.py` |
| 20 | Sharded requests fail beside large batches, long rows or shared cores | C | Pace a coordinator's decoding and merging, and derive minimum shares from the CPU that the node really gets. |
| 21 | Bulk writes to many collections raise other requests' latency | A | `paced_writes_of_all_collections_share_one_rate` |
| 22 | Long reads time out on a saturated machine | A | `every_class_keeps_its_minimum_share_on_a_busy_machine` |
| 23 | Sharded batches stall during a rebuild | C | Let waiting batches take the share of `maintenance`. |
| 24 | Deletes do not end a memory alarm from 90%, for rows that are mostly vectors | A | `fixed/exhausted_node_ignores_deletes.py` |
| 25 | They do not for ids and attributes, or for under an eighth of the rows | C | During an alarm, compact at any vacancy, and copy the live ids and attributes into new blocks. |
| 26 | In a shard's outage, upserts stop at the last reported free memory | B | A cut-off node cannot report more, and a further write [may be one that it can never load](../../bugs/index-outage-clears-memory-alarm.md). |
| 27 | Large updates and sharded writes need five times their size | C | Compute the write's index memory from its terms, instead of a fixed factor. |
| 28 | A lost shard or the first layout waits for memory | B | A copy that does not fit cannot be built, and trying [exhausts the node that serves the others](../../bugs/repair-overfills-survivor.md). |
| 29 | A write of over 128 MiB delays sharded searches | D | They are late, not wrong. |
| 30 | A drained index node that restarts within 5 s stays leaving | A | `a_drained_node_that_restarts_at_once_joins_as_a_new_node` |
| 31 | An index node joins a restored cluster only if all seeds answer | B | [A test copy at a reused URL gives the same answers](../../bugs/index-node-never-joins-restored-cluster.md) while the original is down. |
| 32 | A client does so only if all members answer | B | A restored copy at some URLs looks the same whether the old cluster is gone or only cut off. |
| 33 | Unsent responses get an eighth of the memory; only 15 streams of a connection wait | B | Memory is finite, so some bound must exist. Past it a request is refused and changes nothing. |
| 34 | Failover can take 352 ms, or 1 s more after a split vote | D | |
| 35 | The CPU, load rate and 768-dimension figures of 0.2.0 | D | |
| 36 | A repeat from another process with a refused key reports "not applied" | B | [It equals a first attempt](../../bugs/repeat-in-other-process-reports-not-applied.md), and a caller without a key may learn nothing. |
| 37 | The same with a valid key and a refused token (*run*) | A | `a_refused_token_does_not_deny_that_an_earlier_copy_applied`. A first attempt that is still in transit belongs to 36. |
| 38 | A caller's `request_id` gets `OUTCOME_UNKNOWN` instead of a retryable refusal | B | A node that cannot reach the log cannot know whether an earlier copy has applied. |
| 39 | A slow upload is duplicated and times out | A | `write_is_copied_only_if_its_upload_is_late_and_another_link_is_free`, in Rust and Python |
| 40 | A uWSGI worker hangs (*run*) | A | `test_only_a_worker_keeps_threads_between_calls` |
| 41 | So does the child of another fork without Python's hooks | C | [Run no thread between calls](../../bugs/native-fork-hangs-python-worker.md). |
| 42 | Two stray quotes merge CSV rows, with exit status 0 (*run*) | B | A hidden id that is written like the others is refused. [The other files](../../bugs/csv-stray-quote-merges-short-row.md) have the bytes that common writers produce for ordinary notes. |
| 43 | Ambiguous cells, and Parquet files with one range index, are refused | B | [Two different inputs have the same bytes](../../bugs/parquet-revisions-refused.md), so a refusal is the only safe result. |
| 44 | Table formats, `VARIANT`, 128-bit integers and some maps are refused | C | Write readers for them. The refusal changes nothing. |
| 45 | An import fails when its link slows | A | `a_slow_upload_outlasts_the_keepalive_and_the_timeout_of_a_bulk_write` |
| 46 | An export or backup needs 1 MiB in 60 s | C | [The least rate](../../bugs/slow-link-fails-export.md) is now about 12 KB/s for a link and 25 KB/s for a pipe. Return the window in smaller steps. |
| 47 | Timestamps race ahead with one slow clock | A | `changes_between_two_clocks_add_time_only_below_version_4` |
| 48 | `cluster up` survives a node's death only once founded | A | `founder_that_is_killed_before_the_founding_starts_again` |
| 49 | No proxy may repeat a `PUT` or `DELETE` without a `request_id` | B | The copy has the bytes of a new request. |
| 50 | A search "covers" own writes, and scores only 16 of them exactly | C | [The misses on shards are fixed.](../../bugs/older-own-rows-can-be-missed.md) Older rows have the recall of the index. The only complete fix makes the searches of a long session exact scans. |
| 51 | `timeout_ms` limits only the wait of a `Dump` | B | [The tools of 0.3.0 rely on it.](../../bugs/dump-timeout-limits-only-the-wait.md) A gRPC deadline ends the stream. |
| 52 | With one of three members down, a crash of another's machine stops the cluster | B | [Its disk may be an older copy](../../bugs/reboot-with-member-down-stops-majority.md), and both survivors have the same state either way. For a planned reboot, see 102. |

Where the manual of 0.3.0 promised less than the project's goals:

| # | Limit | Verdict | Test, argument or smallest fix |
|--:|---|:-:|---|
| 53 | 200M rows, 1,000 machines, the full load at a p99 of 50 ms, lag and replay at that size | D | |
| 54 | A replica with wrong rows serves until the comparison, and throughout a dispute | C | [A dispute now refuses the collections that differ.](../../bugs/disputed-replica-serves-wrong-row.md) The seconds before the first comparison remain. |
| 55 | Writes and most errors report no watermark; no recall is stated above `k` = 100 | C | Add the field. Calibrate and test up to 1,000. |
| 56 | The caller keeps the tokens of overlapping requests; a loss or a restore gives `INVALID_TOKEN` | B | A node knows a session only by the tokens that it gets, and cannot cover a write that no longer exists. |

Own fresh rows are in 50, lost tokens in 1 and 57, and the failure of a minority in 6, 14, 17 and 52.

## Added in 0.4.0

| # | Limit | Verdict | Test, argument or smallest fix |
|--:|---|:-:|---|
| 57 | A lost write's token from before cluster version 4 can be accepted | A | `a_recovered_log_without_a_committed_version_4_validates_no_lost_token` |
| 58 | A merge spans four epochs; clients of 0.1 and 0.2 refuse the new tokens | C | Replace the term by [a committed bound on each leader's timestamps](../log/token-terms.md#encoding). |
| 59 | `graph` is only a name for `partitioned` | D | Both kinds had the same promises. |
| 60 | Release 0.3.0 cannot restore a new backup | C | Write the old format while the backup uses no new feature. |
| 61 | A node of 0.3.0 ignores new gRPC fields of a generated client, such as a condition's `collection` | C | Accept those fields only in new methods, which 0.3.0 refuses. |
| 62 | Loads, writes, new copies and reboots are slower; huge writes raise the p99; scoped and large text searches; the unpaced purge | D | |
| 63 | Without a `request_id`, a delay in a proxy is unseen, and two undelayed copies both apply | B | The node gets the same bytes at the same times as for a new write. |
| 64 | A write that a full `Multiplex` stream keeps in its sender undoes a later one | A | `fixed/sender_queue_restores_row.py`. For other calls, see 103 and 104. |
| 65 | A delayed write without a `request_id` can be refused without a conflict | C | Keep the rows of costly writes too, and a longer history. The refusal is safe to retry. |
| 66 | The guard of deletes overlooks a long filter that every row matches (*run*) | A | `a_tautology_is_recognized_among_many_alternatives`. The guard [passes a filter only if a concrete row fails it](../../bugs/delete-guard-passes-short-tautologies.md). |
| 67 | Tenants share ids, so a refusal reveals one | C | Make the scope part of a row's key. |
| 68 | Tenants share CPU and memory | C | Queue and account by API key. |
| 69 | A node without a quorum refuses created keys; a running request outlasts a revocation | B | A cut-off node cannot know of a revocation, and a response may already be in transit. A `Dump` checks its key for each message. |
| 70 | `restore --replace` of a scoped backup deletes other tenants' rows | A | `a_backup_by_a_scoped_key_is_no_base_for_another_scope_and_replaces_nothing` |
| 71 | Only a base's header is checked, and an increment misses a rollback | A | `increment_is_refused_if_its_base_has_an_undone_change` |
| 72 | A base must be from this cluster and release, and newer than `proceed-without` | C | Save the rows that differ from the base instead of refusing. |
| 73 | `import -` cannot detect an end between two rows | B | Such a stream is a complete JSON Lines file. |
| 74 | A killed import's batch overwrites newer rows | A | `fixed/killed_import_overwrites_repeat.py` |
| 75 | It can still insert rows that are absent again, and overwrite a row that had 8 conflicts | A | `row_keeps_its_condition_after_many_conflicts` and `delayed_batch_inserts_a_deleted_row_only_if_its_import_sends_it_again`, once all nodes are upgraded |
| 76 | SIGKILL leaves `tidegate-output-*.tmp` | A | `unfinished_export_has_no_file_that_a_kill_could_leave`, except during the final rename and without `O_TMPFILE` |
| 77 | BM25's statistics include deleted rows (*run*: a score of 0.69 instead of 0.96) | A | `deleted_rows_and_replaced_versions_do_not_count` |
| 78 | In a hybrid search, rows that only fill a group are chosen by vector and score 0 | A | `the_rows_that_fill_a_group_of_a_hybrid_search_are_ranked_by_both_scores` |
| 79 | A damaged record that no peer has fails its reads | B | No copy of that content exists. |
| 80 | It also fails searches of all collections, and can restart the process | C | `a_damaged_vector_fails_only_the_searches_that_could_return_it`, and no process restarts. [Shard snapshots still fail](../../bugs/damaged-vector-blocks-shard-copies.md) while the row is live. |
| 81 | A damaged record stops a single node for good | A | `a_single_node_refuses_writes_that_need_damaged_rows_and_recovers_after_their_deletion` |
| 82 | A long row that changed in memory is saved and served unnoticed | A | `a_checkpoint_refuses_a_row_with_records_that_has_changed_in_memory` |
| 83 | A record that changed on disk with a valid CRC is served until the background pass | C | A stale or misdirected block fails its first read. [Only a collision of the CRC remains](../../bugs/record-with-colliding-crc-is-served.md); verify the content checksum at each read. |
| 84 | After a reboot, a single node cannot detect an older copy of its directory | B | That copy is the whole state of the node that it once was. |
| 85 | A purge leaves centroids that can be a quantized copy of a deleted row | C | [Shown on files.](../../bugs/purge-leaves-centroid-of-deleted-row.md) A purge would have to cluster again. |
| 86 | Concurrent creations can exceed 10,000 collections | A | `concurrent_creations_stop_at_the_limit_of_collections` |
| 87 | Size limits on aliases, keys, text attributes, `$match`, query text and grouped hits | D | A larger request is refused and changes nothing. |
| 88 | LangChain's add of over 1 MiB is not atomic, nor is its delete of over 10,000 ids | C | An add of up to 10,000 rows and 31 MiB [is one write](../../bugs/langchain-large-add-not-atomic.md) unless it times out. Larger ones need a transaction over several requests. |
| 89 | LangChain can undo a concurrent change of `text_attributes` (*run*) | A | `test_update_between_the_read_and_the_write_is_kept` |
| 90 | Outside Node, a refused TypeScript write gives `OUTCOME_UNKNOWN` | B | The runtime may resend a request without telling its caller. |
| 91 | The container files, the dashboard and S3 have not run on the real software | C | Run them there. No fault is known. |

The other entries of the known issues:

| # | Limit | Verdict | Test, argument or smallest fix |
|--:|---|:-:|---|
| 92 | One filtered count was too high by one | C | [No cause is known](../../bugs/count-off-by-one.md). A count tests its rows for an estimated 20 ms, and trusts the columns of the index beyond that. |
| 93 | A replica aborts while it catches up with attribute updates | A | `a_checkpoint_starts_within_entries_that_copy_many_vectors` |
| 94 | A layout of long strings stays unfinished on small index nodes | A | `little_free_memory_makes_a_checkpoint_due_and_the_writer_wait_for_the_running_one` |
| 95 | An unacknowledged leader blocks `proceed-without` | A | `a_leader_without_an_acknowledgement_is_forgotten_after_the_contact_timeout` |
| 96 | `proceed-without` does not ask a running learner that no remaining voter knows of | A | `a_forced_recovery_asks_a_learner_that_its_coordinator_does_not_list` |
| 97 | An emptied fork did not rejoin | A | `only_a_vote_that_deposes_the_leader_ends_its_replication` |
| 98 | A state transfer took over 90 s on an overloaded machine | A | `checkpoints_are_paced_but_have_the_priority_of_the_writer` |
| 99 | An emptied node of 400 MiB was killed in a state transfer | A | The test of 94. [Its peak fell](../../bugs/missed-updates-abort-returning-replica.md) from up to 417 MiB to 179; the kill itself was not repeated. |
| 100 | `shards remove-node --wait` was unfinished after 135 s | A | [It waited for later layouts too](../../bugs/shards-wait-blocked-by-new-collections.md), which very likely explains that run. The run was not repeated. |
| 101 | `tidegate status` shows members behind a TLS proxy as unreachable | A | `status_behind_a_tls_proxy_shows_the_reports_of_plaintext_members` |

What the latest fixes leave:

| # | Limit | Verdict | Test, argument or smallest fix |
|--:|---|:-:|---|
| 102 | With one of three members down, a planned reboot of another stops the cluster | C | Let it [hand its final state to the survivor](../../bugs/reboot-with-member-down-stops-majority.md), which vouches for its disk once. |
| 103 | A unary call without a `request_id` that waits in its sender undoes a later write | B | The library sends it as [a new call](../../bugs/sender-queue-restores-row.md), even on another connection. |
| 104 | So can a write on a stream that other calls of its connection hold back | A | `fixed/blocked_connection_restores_row.py`. A stream that its sender has not started belongs to 103. |
| 105 | Most writes were once refused for 130 s from the start of a purge at 50M rows | C | No cause is confirmed. Pace the purge by the disk's latency. |
| 106 | An increment's key must allow all collections of its base; `cluster init` needs every seed | B | The key cannot read what is missing, and a silent seed may have a cluster. |
| 107 | A hybrid search without `exact` can miss one of many equal vectors that is not among the best 1,000 by text | C | [Score all tied rows](../../bugs/hybrid-double-tie-omits-best-row.md), as `exact` does, at an unbounded cost. |
| 108 | A node that returns to 0.3.0 keeps the quarantines inside a separate volume | C | [Copy them into the data directory](../../bugs/quarantine-fails-on-separate-volumes.md) below version 4, which can fill its disk. |
| 109 | The delay of a large write without a `request_id` can go unseen | A | [The leader measures the transit.](../../bugs/bulk-write-passes-short-partition.md) `bulk_write_passes_short_partition.py` |
