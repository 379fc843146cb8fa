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
