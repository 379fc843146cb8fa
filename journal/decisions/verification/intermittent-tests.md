# Tests that failed now and then

Four runs of CI in a row each failed in another test. A developer (a model) then repeated the suite on oversubscribed cores, in part with a preloaded library that
delayed random threads at their system calls, by up to 900 ms. [Earlier failures](parallel-ci.md#failures-of-the-parallel-run) and
[one more product bug](../../bugs/damaged-deleted-row-stops-node.md) have their own entries.

## The product was wrong

| Test | Cause |
|---|---|
| Any run of `faults_quick`, with a violation in a text search or a count | [The save of a replaced index](../../bugs/replaced-index-saves-wrong-rows.md) |
| `a_lagging_member_takes_no_state_from_an_undetected_fork` | [A purge on a deposed leader](../../bugs/deposed-leader-never-purges-log.md) |
| `text_scores_do_not_depend_on_rows_outside_the_scope` | [BM25 counted rows that left the tail twice](../../bugs/text-statistics-count-rows-twice.md) |
| `keeps_promises_at_768_dimensions_through_the_first_third_of_the_faults` | [A state transfer waited for a starved thread](../../bugs/state-transfer-waits-for-starved-checkpoint.md) |
| `sharded_cluster_keeps_promises_through_heavy_reads_and_space_limits`, on less than one core | [The indexer and the I/O threads waited for starved threads](../../bugs/starved-threads-block-indexer-and-sockets.md) |
| `keeps_promises_at_768_dimensions_through_the_second_third_of_the_faults` and `keeps_promises_through_interrupted_transfers`, on a saturated disk | [A purge ran all its steps in sequence](../../bugs/purge-steps-run-in-sequence.md) |
| Sharded runs of `faults_quick` whose shard map did not settle | [An obsolete training delayed the requested one](../../bugs/obsolete-training-delays-resharding.md) |
| `searches_are_snapshots_while_rows_and_the_layout_change`, with `OVERLOADED` | [A node shed a read although it had no other](../../bugs/idle-queue-sheds-reads.md) |
| `a_returning_follower_pulls_from_its_zone`, for some seeds | [The leader repeats a large append](../../bugs/leader-repeats-large-append.md), which is still open |

A failed fault run now keeps its nodes' logs and its history, and a missed row is reported with its search and hits.

## The test was wrong

| Test | Cause | Change |
|---|---|---|
| `a_repeat_of_a_write_or_of_a_staged_part_logs_no_rows` | The followers can commit an entry before the leader has written it. | It waits until the leader and the follower have the entry in their files. |
| `a_rebooted_node_waits_for_a_seed_that_was_an_alias_of_a_voter` | It released the alias's port. A node of another test took it, and a seed of another cluster is not awaited. In one network with few ports, 18 of 150 runs failed; in separate networks, none of 300. The rejoin rule has no hole here. | The port stays bound. |
| `a_minority_that_does_not_hear_the_leader_cannot_depose_it`, `a_leader_on_a_slow_link_hands_over`, `the_leader_stays_when_all_links_are_slow` | They required one term for 4 s, but a leader whose thread stalls for about 150 ms is rightly replaced. | They run on the simulated clock (`simulate --scenario`), with the same faults and periods, for six seeds. Without the resignation of a slow leader, all six fail; without the [earlier fix](../log/slow-leader.md#a-handover-when-every-link-slowed-down) for slow links, three. |
| `a_slow_unreachable_or_stopped_relay_holds_up_no_other_follower` | Its last check counted the leader's bytes. The leader rightly sends the entries itself while the relays are 100 ms late, and it can be replaced. | That check is now `a_returning_follower_pulls_from_its_zone`, on the simulated clock, with the same sizes and limit. It fails for every seed if no follower pulls. |
| `two_restored_founders_wait_for_peers_that_connect_late`, and its twin for a sole voter | The peers had 2 s to start before the discovery period ended. | The period outlasts the test, which also asserts that the default covers its wait. |
| `a_removal_that_leaves_only_a_voter_with_a_load_mismatch_is_refused`, and its twin for a divergent voter | An election during a removal gives `OUTCOME_UNKNOWN`, whose message says to repeat the change. | They use the harness's `complete_removal` and `repeat_change`, and expect the same final results. |
| `an_uncommitted_term_does_not_supersede_the_last_copy_of_a_committed_write` | After a stall of the leader, the delayed nodes elected another, so the write that the test needs was never appended. | They hear only the leader in that step. |
| `an_update_of_rows_with_many_values_fits_under_an_rlimit` | On half a core, the update outlasted the default `timeout_ms` of 5 s, and each attempt started again. The test is about memory. | The update has the `timeout_ms` of the test's client, 30 s. The memory limit and the data are the same. |
| `a_forced_recovery_keeps_the_writes_of_a_learner_whose_directory_a_voter_gets`, and the test with the same setup | The lagging voter could stop before it had the learner's entry, so no remaining voter knew of a learner to ask. | The setup waits for that entry. |
| `a_merged_token_reports_a_lost_write` | The write that should survive was lost too, 30 ms after the recovered log's end. Its only remaining node had served it and was killed, by inference before it had written the entry. | That node stops with SIGTERM, which saves what it has applied. So it does in the two other setups of this kind, in `guards.rs` and `shards.rs`. |
| `a_repeat_of_each_command_gets_its_first_result_under_overload` | It required the message of a shed repeat, and got the first copy's. That is right once the overload ends: after the fault's 60 s, or while the peers' reports are 2 s old. The run took 73 s. | The fault outlasts the test, which waits for a shed repeat. Any other result fails it at once. |
| `state_transfer_comes_from_a_follower_resumes_and_keeps_deletes` | Once, the source was the leader. By reading, its request can reach a restarted node before any report of the follower, which then counts as down. 145 further runs did not reproduce it. | The leader reaches the node only after that report. |
| Upgrade tests that use the same archive, without a `/dev/shm` for each test | [Nodes no longer remove flush records](../../bugs/neighbor-removes-flush-record.md), so the archive's second copy was rightly seen as a rollback. CI's isolation hid it. | The fixture removes its nodes' records. |
| `concurrent_writes_of_one_row_succeed_despite_lag_and_wrong_clocks` | After a stall of 200 ms, a node [rightly refuses](../log/delayed-writes.md) a write without a `request_id` whose row has changed. With eight runs on one core, all failed. | It runs on the simulated clock, with the same faults on three log nodes, and allows no error. On real processes, which include an index node, `every_node_accepts_writes_of_a_contended_row_despite_lag_and_wrong_clocks` sends at least 100 writes to each node. It allows a refusal only within 200 ms of a reply that took 200 ms. An independent reviewer (a model) rejected a first version that allowed any refusals, and proposed this. [A second review](#the-test-of-a-contended-row) ran it on broken builds. |
| `stream_answers_each_request_once_and_then_ends` | Its three frames wrote the same rows without a `request_id`, so a stall refused some or ended the stream. With 24 runs on one core, 10 failed. | Each write has a `request_id`. In `waiting_read_does_not_block_its_stream` and `each_write_of_a_frame_has_its_own_result`, which had not failed, each has its own row. |
| `searches_are_snapshots_while_rows_and_the_layout_change` | It rewrites its rows in a loop, and a write without a `request_id` was refused as delayed. A stalled node cannot tell that it followed the previous one. | The writes have a `request_id`. |
| The tests of a write that waits for a blocked forwarding connection | If load replaced the leader during the block, the former leader could not commit the delete. | The cluster has two voters, so the blocked follower cannot be elected. |
| `incomplete_rows_keep_their_download_and_are_completed_without_a_peer` | In 2 of 140 runs the killed receiver had not saved its commit position, and started at timestamp 0. The transfer then rightly reset its store, which ended the subscription that injects the fault. | Each node writes a checkpoint first. It passed 200 of 200 runs. |
| `reads_and_writes_follow_an_alias`, `reads_return_only_the_listed_attributes` | A write without a `request_id` followed the creation or deletion of its collection, and was refused as delayed. These nodes detect stalls on the test's own thread. | The harness of the contract tests gives each write a `request_id`, as the clients do. A reviewer (a model) noted the lost coverage, so `default_options.rs` sends each kind without one, after a recent poll of the node. |
| `a_forked_node_sends_its_peers_no_entries_rows_or_checksums` | A node refuses `FetchChecksums` until it is admitted, which can follow its first commit. | The setup waits for the admission. |
| `branches_of_an_epoch_from_a_fast_clock_have_distinct_numbers` | The setup stopped the leader first. Before they stopped, the other two could commit the first entry of a new term. The forced recovery lacked it, so the returning member stopped as a fork. With 2 s between the stops, 3 of 3 runs failed. | That member stops first, and the others converge. With the same pauses, 3 of 3 runs passed. |
| The Chromium test of the TypeScript client | Chromium's children wrote to the profile while it was removed. | It kills the process group first. |

## The same patterns elsewhere

- SIGSTOP takes effect later than `kill` returns. `Node::pause` and the TypeScript tests now wait until every thread has stopped, as two tests already did.
- The Python tests and one test of checksums asked once for the leader, and now wait for the end of an election.
- A node's panic fails a test, and release 0.3.0 also has [the panic at a shutdown](../../bugs/shutdown-aborts-with-open-connections.md): in 2 of 14 stops with open uploads.
  The Rust and TypeScript harnesses ignore that one panic of that release. No test had failed by it.

## A download that resumes silently

`crashing_receiver_blocks_purge.py` failed its setup once in CI. It killed a receiver at the log line of its download, and awaited that line at each later start.
If the receiver had saved its lease before the kill, the next start resumed without that line and finished. With four runs on each set of four cores, 30 of 32 failed in that way.

The test was wrong. It now also takes the phase `transfer` in the status as the start of a download, and passed 32 of 32 runs under the same load. Its limits and assertions are unchanged.
A first version accepted any phase. A reviewer (a model) showed that it could kill the receiver before it had a lease. With the sum of a receiver's silences removed from the product, the test fails: the logs had the row 122 s after its delete.
It passes on 0.3.0, which keeps no log for a silent receiver.

## The test of a contended row

A developer (a model) who had not written `every_node_accepts_writes_of_a_contended_row_despite_lag_and_wrong_clocks` ran it on four broken builds. They moved the positions of writes back by
the follower's lag, by its clock offset, by 600 ms on index nodes, or by 1 s for 5% of the follower's writes. With the data in memory, each failed in 3 of 3 runs.

On a disk where a write took 215 ms, nearly every reply counted as a stall, and 7 of those 12 runs passed. The test now also requires that each node accepts a write.
On such a disk it still misses rare refusals.

## Not fixed

Two tests of the log can fail if the process or its disk stalls for seconds. Repeating their setup would hide that, and was rejected.

| Test | Cause |
|---|---|
| `a_leader_without_a_quorum_does_not_prevent_a_forced_recovery`, in 2 of 100 runs with such pauses | The leader counts as slow, resigns to a peer that is stopping, and sends no more heartbeats. |
| `state_transfer_comes_from_a_follower_resumes_and_keeps_deletes` | The follower's disk stalls (1 of 240 runs with delays of `fsync`), its report becomes older than 2 s, or it becomes the leader. A fourth cause is [fixed](../../bugs/moved-base-counts-against-source.md). |

These runs of `faults_quick` broke no promise, but missed a limit of 90 s while they made progress. The tests were not changed.

**A disk that other programs saturate.** An `fsync` of one byte took 0.24 to 0.55 s. A purge still needs about 80 flushes in sequence, and the lease of a killed receiver can add 30 s.

| Test | Failure | What is known |
|---|---|---|
| `keeps_promises_at_768_dimensions_through_the_last_third_of_the_faults` | A node did not exit after SIGTERM. | With every flush delayed by 300 ms, a stop took about 20 s, and the test passed. No stack was taken, and the starved checkpoint thread may have contributed. |

An independent tester of histories (a model) saw two state transfers of 74 and 86 s on that disk. Both finished, and both stacks showed the final checkpoint in `fdatasync`.
An audit of the installation found no cycle of locks. Heartbeats go unanswered during it, because Raft queues them behind the purge of the log. `append_lock` adds no wait to that.

**One core or less for nine nodes.** The rate of the test's client is fixed, and it runs on the nodes' cores at a higher priority than their searches.

| Test | Failure | What is known |
|---|---|---|
| `sharded_cluster_keeps_promises_through_crashes_and_partitions` | With three copies on two cores, the shard map did not settle in one of them. Any run that trains a placement can fail so. | One training took 30 s for each of three collections. It needs about 0.4 s of CPU for each, and got 1.4% of a core at nice 8. A higher priority needs yield points in the training first. |

**A third of a core for each test, beside compilers and a busy disk.** In one run of the suite, six tests with a recorded workload missed a limit, without a violation.
Five were limits of 90 s, for a purge, a stop, a state transfer and two read-backs. The sixth had over 5% of uncertain rows. No stacks were taken. With two thirds of a core for each test, all passed.
In the first setting, `shards_miss_rare_outliers.py` also waited over 60 s for its layout.

`searches_are_snapshots_while_rows_and_the_layout_change` got `NOT_READY` once in 130 runs with six or seven copies on each core. An index node had no confirmation for 5 s, for an unknown reason.

**A build directory on tmpfs.** `a_failed_sync_leaves_no_page_in_the_cache` always fails there, because tmpfs evicts nothing. It needs `target/` on a disk.
