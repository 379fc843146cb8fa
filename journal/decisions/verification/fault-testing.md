# Fault testing

## Problem

Simulation covers the protocol, but not the processes, sockets and files around it. The fault runner drives real processes and knows nothing of their code. `docs/internals/testing.md` describes it.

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

The four main removals were repeated at `69cc7bb`, as switches in one build. With every switch off, each of the four tests passed.

| Removed | Failed | How |
|---|---|---|
| The gate | 3 of 3 | `Watermark` 113 to 118, `MonotonicSession` 76 to 82, `StrongRead` 17 to 18, `StalenessBound` 16 to 17 |
| The expiry test in `Lifetime::contains` only, with and without reclamation | 0 of 6 | See below |
| The expiry test there and in `PinRecord::covers`, with reclamation off | 3 of 3 | `NoStaleRow` 1,478 to 1,561, `Snapshot` 758 to 773, `Durability` over 38,000 |
| The log's fsync | 3 of 3 | `Durability` 2,156 to 5,409, `NeverSilentlyOld` 212 to 226 |
| The rejoin rule | 3 of 3 | `Durability` 4,215 to 4,302, `NoStaleRow` 356 to 380 |

A reader tests expiry twice: for visibility, and again before it touches a row's memory. The second test alone kept that workload's answers right, so both had to go. A first removal of both also exposed vacant slots, and the cluster accepted no write; that run was not counted.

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
| `membership-change` until only two seeds were members, then `stale-quorum` on those two (seed 9125) | Neither rejoined. Each took the other's answer, which named no cluster, as a sign that its seeds were alive, and ignored the leader. | Such a node believes a peer whose cluster has a leader. The same seed then passed. |

The damage faults first chose a file uniformly, and mostly hit the many small deduplication files. They now choose the kind of file first.

## Totals

| Code | Runs | Operations | Faults | Violations | Runs that stalled |
|---|---|---|---|---|---|
| All versions during development | 47 | 7,759,955 | 2,842 | 0 | 6, from the defects above |
| Of these, commit `2fa057b` | 7 | 1,571,333 | 656 | 0 | 0 |
| With sharding, `1ce314c` to `453fda3` | 20 | 3,521,432 | 1,420 | 0 | 1, the emptied seeds |
| Commit `362b671`; [the earlier measurements](../system/earlier-measurements.md#promise-checks) list them | 8 | 2,900,226 | 1,687 | 0 | 0 |
| Commit `3a41a1a`, 120 s each on 5 replicas and on 3 × 2 × 2 | 2 | 180,743 | 103 | 0 | 0 |

The first 47 runs had 1 to 12 replicas, 16 to 384 dimensions, and 4,000 to 120,000 rows in each collection. Recall@10 over 638,995 sampled searches was 0.999, and all 228,874 searches by a row's own vector found it. That says little about the indexes: this data is easy, and a small collection is scanned exactly until it is calibrated. The 12-replica runs missed no neighbor at all, so they probably exercised only the exact scan.

The runs of `362b671` lasted at most 16 minutes, on one machine: the separate machines were in use for the scaling curve, so the check of 30 minutes there is still to be done. 1,486,330 reads were answered and compared, 0 were skipped as uncertain, and 659,855 failed, as the faults, the short timeouts and `on_lag: fail` allow. The final read-back of `bench` did not complete in either run that had one, because its node refused connections; that of the checker did. Three changes to calibration and checkpoint loading came later, and had only the two short runs. The workload always sets `request_id`, so no history has a write without one.

On 2 cores, `faults_quick` took 103 s and `failure_cases` 50 s.

## Review of the state-transfer scenario

Commit `dada5e3` replaced a fixed amount of writes with a wait for log truncation. By a reading of the code, the scenario is as strict about deletes as before. Its final assertions are unchanged, so it still fails unless the replica downloads a checkpoint, every node lacks the 1,000 deleted rows, and every node has the other 1,000. The old setup had become wrong, because peers keep extra log for 2 s after a member's last report.

Two things are looser. The wait can end after one round of writes instead of two, and it retries a failed write for up to 90 s where the old setup failed at once. In return it checks that both peers truncate their logs.

## Does the checker see errors of sharding?

Each change was made alone, and run for 8 to 25 s on 3 replicas of 4 shards with 3 × 12,000 rows.

| Change | Reported |
|---|---|
| An overwrite that moves a row sends no delete to the old shard | `NoStaleRow` 118, `Snapshot` 279, `Durability` 8,050 |
| A copy answers at its newest watermark instead of W | `Snapshot` 110, `Eligibility` 12, `OwnWrite` 2, `NeverSilentlyOld` 1, `Recall` |
| A shard that is not ready counts as empty | `Eligibility` 39, `OwnWrite` 25, `Recall` |
| A copy that takes a snapshot keeps the rows deleted meanwhile | `NoStaleRow` 227, `Snapshot` 417, `Durability` 26,255 |
| No second round of probing | `Eligibility` 33 |
| The log node's hits for own rows are dropped | **Nothing**, at 32 dimensions and at 4 |

So the runs do exercise placement by neighborhood, moving rows, skipped shards and snapshots. They do not exercise P8 in a skipped shard: a row that beats the k-th hit is nearly always in a shard that is asked. Overlapping topics (4 dimensions) did not help. `own_row_is_returned_from_a_shard_that_is_not_asked` builds the case with a long vector under `dot`. It fails with that change, and it also fails unless searches without a token miss the row.

A second gap was the read-back. Log nodes answer gets, so it saw only a sample of each shard's copies. It now also sends every node searches whose filters cover all rows.

One response of a recorded sharded history was then altered in each of 22 ways: a row, hit or own hit removed; a score, timestamp, attribute, vector or count changed; a hit repeated; a watermark or token lowered; a `wait` read forwarded; a commit moved, refused or turned into a delete. Each was reported under the expected promise. Two were silent at first, on a write that had a second copy in the history; on a write with one copy both were reported.

| Not reached by the runner | Tried by script | Result |
|---|---|---|
| An unsharded cluster gets index nodes under load; later all of them restart at each other's URLs | `check record`, 67,963 operations | No violation |
| Outages beyond 60 s of a log node, index nodes and a zone; all 12 index nodes emptied at once; 4 changes of the map | `check record` beside `bench`, TLS, 79,921 operations | No violation. The machine was saturated, so it says nothing about latency. |
| Index nodes cannot write for 65 s at 768 dimensions (they ignore `disk-full`, so a file size limit of 0 was set) | `check record`, 49,201 operations | No violation. The old copies kept serving; those of a new layout could not be built meanwhile. |
| A forced recovery loses rows and a layout that index nodes hold | Now a test in `failure_cases` | Passed at once |
| Filters on mixed types, arrays, integers beyond 2^53, -0.0 and long strings, with concurrent deletes by filter | An independent evaluator in Python; 3 replicas, and 3 shards | 2,207 reads after 977 deletes by filter, all right |
| Recall on 16 shards by neighborhood: synthetic, sentence embeddings, Gaussian, and `dot` with uneven norms, 50,000 to 150,000 rows; then rows and queries unlike the training sample | 800 queries a case, against brute force | Recall@10 0.978 to 0.997, and 0.958 to 0.999 for the unlike queries. None of 144,000 searches by a row's own vector, without a token, missed it. |

In the last script, batches of 50 searches at 384 dimensions once cost 42 shard requests a search on 16 shards, so whole batches were repeated. The likely cause, not confirmed, is that on the saturated machine an attempt outlasted the 1 s of history that copies keep.

Not checked in any history: a change of layout that does not fit in memory.

## Review of the tests changed since `75021e1`

| Change | Verdict |
|---|---|
| `97bd53d`: `--lose-all-disks` keeps the first saved disks | Right, and stricter. `a_lost_write_is_reported` tests the checker, and needs a loss to exist. In its seed a disk was saved again at 2.6 s, and the run then found nothing lost. Of seeds 1 to 30, 26 reported a loss before the change and 30 after. The seed, length and assertion are unchanged, and without the flag seed 7 has the same history hash. |
| The fault runner and `faults_quick` learn about shards | As strict. Without shards the runner draws the same random numbers and has the same limits. Progress now also requires answered searches. |
| `8f18304`: the backlog's unit test no longer expects the watermark to rise at a discard | Looser, because the design changed: a discarded entry stays in the tail, so the watermark is lower and still safe. An assertion of the new value is added. |
| `6a5a514`: the coordinator's own-row test calibrates first, then makes 5 searches instead of 200 | Fewer searches, same property: at least one skips the row's shard, and all return the row. |
| `b162d73`: the snapshot test changes to placement by neighborhood | Stricter: rows now move. `reshard` still covers changes between hashed layouts. |
| `3b555f0`: the client uses 9 index nodes, not 12 | Follows a changed constant; still an equality. |
| `3b2f556`: in the stream's failover test, each write waits for the copies | The same assertions and timeout under a lighter load. The old test was wrong for timed pulls: its fake log calls a node stale when it lacks one write, where the real bound is 1.2 s. A return to the preferred log node under continuous writes is no longer tested. |
| `f9ae78a`: the slot-reuse test runs without calibration | The old test asserted a speed, that of a calibration round. The new one has the same writes and bound, but would pass if a round never released its view. `slot_reuse_resumes_after_a_calibration_round` is added for that; together they are as strict. |
| The other changes | New tests, new assertions, or changed signatures |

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
