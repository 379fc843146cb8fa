# Fault testing

## Problem

Simulation covers the protocol, but not the processes, sockets and files around it. The fault runner drives real processes and knows nothing of their code. `docs/testing.md` describes it.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Partitions | Network namespaces need root. A proxy on each link needs a peer address that differs from the client address. | Hooks in the peer transport, behind `--enable-fault-injection`. Real partitions are left to `check record` on separate machines. |
| Power loss | SIGKILL keeps the page cache, so it cannot show a missing fsync. A hook in the log would trust the code under test. | A preloaded C library records how to undo each write until the file is synced. It covers every file, but not directory operations. |
| Timing | Fixed sleeps and latency limits fail on a loaded machine. | Tests wait for conditions, for up to 90 s. Latency is left to `benchmarks/faults`. |
| The rejoin rule | Random disk faults hit a healthy cluster, in which the other replicas have every write. | `stale-quorum` builds the one case in which the rule matters. |

## Removing each safeguard

Each change was made alone in a copy of the source, and one test of `faults_quick` was run on it. Counts are violations.

| Removed | Test | Failed | How |
|---|---|---|---|
| The gate: views open at any watermark | `keeps_promises_through_lag_and_clock_jumps` | 3 of 3 | `Watermark` 34 to 39, `StrongRead` 4 to 8, `MonotonicSession` 1 to 2 |
| The expiry test of readers | `keeps_promises_with_leader_killed_and_follower_paused` | 3 of 3 | The nodes read freed rows and die of SIGSEGV |
| The same, with reclamation off | The same | 3 of 3 | `NoStaleRow` 1,629 to 1,787, `Durability` over 36,000 |
| The log's fsync | `loses_no_acknowledged_write_in_power_loss` | 3 of 3 | Twice the nodes lose their whole log and never recover; once `Durability` 10,848 |
| The log's fsync runs 20 ms after the acknowledgement | The same | 2 of 3 | `Durability` 1,167 and 2,424 |
| The rejoin rule: a restarted node votes at once | `elects_no_leader_from_a_stale_quorum` | 3 of 3 | `Durability` 1,857 to 2,667, `NoStaleRow` 261 to 353 |
| The freshness floor | `keeps_promises_through_partitions` | 1 of 1 | `StrongRead` 1 |
| Deduplication | `keeps_promises_with_leader_killed_and_follower_paused` | 1 of 1 | `AtMostOnce` 3,455 |
| Own rows in tokens | The same | 1 of 1 | `OwnWrite` 2,610 |

The first attempts at two of these proved nothing. Starting every node with the lowest fence broke founding, and ignoring expiry in the writer as well stopped the load. A test that fails is evidence only if it fails for the right reason.

The late fsync first failed 1 of 2 runs. Each file drew by itself whether to keep its unsynced writes, and one node that keeps a write saves it for all. Three quarters of power losses now keep nothing anywhere, and the test has six of them instead of four. It can still miss a window of 20 ms at 100 writes a second; longer runs have many more chances.

## What the runs found

No run on unmodified code broke a promise. All findings were about recovery or progress.

| Found by | Defect | Fix |
|---|---|---|
| `membership-change` twice, then `bit-flip` | A node that had lost its data never rejoined once all its seeds had been replaced, although the leader kept dialing it. | It also asks the peers that connect to it. |
| The slow-restart scenario | All 50,000 rows were inserted again after SIGTERM. The saved index was newer than the row checkpoint, so it was reconciled with an empty table. | A checkpoint at shutdown, and the index is restored once replay reaches its timestamp. |
| 384 dimensions with 1 MiB of log | A follower repeated state transfers for 90 s, because the log was truncated past each checkpoint before it was installed. | Peers keep a bounded extra amount of log for a live member that is behind. |
| `log-delay` on the leader | The hook also delayed acknowledgements, so the leader kept leading while every commit took 2 s. | The hook delays only entries. |
| `peer-delay` of 512 ms on the leader | No write committed for 90 s. The leader's lease kept lapsing, so it refused writes, while its heartbeats kept the followers from electing another. | Such a leader hands over after about 2 s. |

The damage faults first chose a file uniformly, and mostly hit the many small deduplication files. They now choose the kind of file first.

## Totals

| Code | Runs | Operations | Faults | Violations | Runs that stalled |
|---|---|---|---|---|---|
| All versions during development | 47 | 7,759,955 | 2,842 | 0 | 6, from the defects above |
| Of these, commit `2fa057b` | 7 | 1,571,333 | 656 | 0 | 0 |

The runs had 1 to 12 replicas, 16 to 384 dimensions, and 4,000 to 120,000 rows in each collection. Recall@10 over 638,995 sampled searches was 0.999, and all 228,874 searches by a row's own vector found it. That says little about the indexes: this data is easy, and a small collection is scanned exactly until it is calibrated. The 12-replica runs missed no neighbor at all, so they probably exercised only the exact scan.

On 2 cores, `faults_quick` took 103 s and `failure_cases` 50 s.

## Review of the state-transfer scenario

Commit `dada5e3` replaced a fixed amount of writes with a wait for log truncation. By a reading of the code, the scenario is as strict about deletes as before. Its final assertions are unchanged, so it still fails unless the replica downloads a checkpoint, every node lacks the 1,000 deleted rows, and every node has the other 1,000. The old setup had become wrong, because peers keep extra log for 2 s after a member's last report.

Two things are looser. The wait can end after one round of writes instead of two, and it retries a failed write for up to 90 s where the old setup failed at once. In return it checks that both peers truncate their logs.

## Review of the security, limits and rejoin pages

| Promises | Evidence |
|---|---|
| Key roles, TLS, origins and hosts | `every_documented_operation_requires_its_role`, `tls_carries_http_and_grpc_and_plain_text_is_refused`, `web_pages_of_other_origins_cannot_write`, `refuses_rebound_domains_unless_keys_are_required` |
| Cluster secret, no stored secrets, no public address without a key | `only_nodes_with_the_cluster_secret_get_the_log`, `secured_cluster_forwards_reads_and_stores_no_secret`, `bad_settings_are_named` |
| The secured example, key lists, minimum key length, content security policy | Tried once |
| Dimension, `k`, ids, attributes, filter depth, body size, large requests in progress | The server's limit tests |
| Components, names, batch and page sizes, `timeout_ms`, response size, the 30 s and 120 s timeouts | Tried once |
| Waiting reads | `wait_queue_is_bounded_and_drains`, `a_full_queue_and_an_expired_timeout_shed_the_job` |
| The rejoin rule | `Durability` under `stale-quorum`, `refuses_everything_until_all_voters_have_reported_twice`, the model checker |
| Unaided recovery | `a_full_restart_recovers_unaided_even_with_a_minority_of_bad_disks`, `a_node_recovers_from_damage_to_its_log_or_the_loss_of_either_directory`, `state_transfer_comes_from_a_follower_resumes_and_keeps_deletes` |
| Proceeding without a member | `proceeding_without_a_member_starts_an_epoch_that_refuses_lost_tokens`, `cluster_waits_for_a_missing_member_until_the_operator_proceeds` |

Three statements were false at `e2a81e3`. A filter may have 1,024 conditions, not 20,000; the page is corrected. A request head of 100,000 bytes is accepted despite the limit of 64 KiB, and one of 125,000 gets status 431. A token of 513 bytes gets `INVALID_TOKEN`, not `INVALID_ARGUMENT` with the limit.

The review neither tried nor identified a test for rolling key rotation, peer encryption on the wire, the limits of 50,000 connections, 1,024 streams, `Multiplex` requests in flight and 64 MiB of waiting writes, or the choice of a checkpoint source in the same zone.
