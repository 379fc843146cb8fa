# The testers' reproductions before the release of 0.4.0

Status: current

Independent testers (models) left 271 scripts, one for each earlier fault. They are kept outside this repository. All ran on a release build of 4104d282,
each on four cores of a machine with a load average of 100 to 500. A developer (a model) who wrote none of the fixes examined each one that did not pass.
An [earlier run](reproductions-0.4.md) had 201 of them.

## Result

No script showed a regression. Many triggers are races, so one pass proves little.

| Outcome | Scripts |
|---|--:|
| Passed the first run | 244 |
| Passed a later run, unchanged | 8 |
| Passed only when adapted | 18 |
| [Accepted limit](../../bugs/reboot-with-member-down-stops-majority.md): `reboot_with_member_down_stops_majority` | 1 |

## Scripts that passed a later run

These ran on 4104d282 again, except the last, which ran on a slightly later build.

| Script | First run | Later runs |
|---|---|---|
| `array_negation_blocks_io_threads` | A p99 of 96 ms, with a limit of 50 | 9 ms |
| `cpu_quota_defeats_idle_priority` | A p99 of 668 ms | 35 ms |
| `optional_attributes_block_reads` | A p99 of 153 ms before the trigger | 6 ms with it |
| `cancelled_search_blocks_io_thread` | A p99 of 70 ms before the trigger | Two more failed setups, and **130 ms** at a load average of 390; then 48, 19 and 14 ms. It has not run on idle cores. |
| `filter_subtract_memory` | A search failed. The script does not print the error, so **the cause is unknown**. | Passes, as did two runs of a copy that would print it |
| `upgrade_keeps_useless_index` | Not ready within 60 s of the upgrade from 0.1.0. Its import was 12 times slower than in a later run. | Passes |
| `waiting_read_served_by_divergent_node` | The search ended too early for the trigger. A wrong node [serves until the comparison](../../../docs/internals/checksums.md). | Passes. A copy with 300,000 rows instead of 60,000 passed four of four runs. |
| `running_restore_is_abandoned` | It created fewer than 7,800 collections in 120 s | Passes |

## Adapted scripts

Each copy passes on a release build of 70a2ce23.

| Script | Why it does not pass unchanged | Adapted copy |
|---|---|---|
| `old_founders_replace_majority`, `read_forwarded_to_other_cluster`, `takeover_leaves_two_voters`, `learner_makes_returning_member_drop_write` | `cluster init` is refused while a seed does not answer | Every seed runs during `cluster init`. The last copy shows its bug on 0.3.0. |
| `long_installation_fails_member_add` | The same, and slow reads of row files no longer delay the installation | Writes are slow too. `member add` succeeded after 32 s. |
| `upgrade_drops_delete_if`, `upgraded_index_node_drops_delete_if`, `upgrade_delete_differs_from_read`, `restart_during_upgrade_stops_majority` | A mixed cluster with 0.1.0 is refused | They start from 0.3.0, which **lacks their triggers** |
| `crash_forgets_removed_seeds` | A mixed cluster with 0.2.0 is refused | All nodes stop for the upgrade. It shows its bug on 0.3.0. |
| `version_skew_divergence` | It needs a patched build | From 0.3.0, with `$match` as the unknown operator. The write is refused. |
| `failing_fsync_accumulates_segments` | A node refuses to start with a limit of 80 open files | A limit of 365, and a check of the segment count: 2 became 3 in 60 s |
| `stale_installation_rolls_back_rows` | A node starts no download while its log or checkpoint has stalled | Peers of 0.3.0, and no stall of the log. Raft restarts only after the installation, so **the race is not reached**. |
| `damaged_row_file_keeps_deleted_rows` | Long strings are in record files | One copy has short strings, and shows the bug on 0.3.0. Another damages the record files. |
| `unfit_layout_stops_repairs` | Long strings leave the memory, so its layout fits | The same bytes in short strings |
| `slow_reader_closed_early` | A JSON response [counts twice while it is encoded](../../bugs/json-responses-exceed-unsent-limit.md), so 14 concurrent reads of 60 MB get `OVERLOADED`. Release 0.3.0 admits them. | The reads start one after another. All 14 slow readers get their whole response. |
| `helpdesk_overwrites_newer_token` | The example has another collection | It creates that one |
| `emptied_founder_diverges_without_fault` | On the busy machine, the new nodes were not ready with 2M rows in 60 s. It was not repeated unchanged. | Longer timeouts. None of 776 answers was wrong. |

## After the last fixes

All scripts and their copies ran again on a release build of 9cb9a213, beside other tests.

| Outcome | Scripts |
|---|--:|
| Passed unchanged | 251 |
| Passed only when adapted: those of the previous table except `emptied_founder_diverges_without_fault`, and the two below | 19 |
| Accepted limit | 1 |

- `remove_last_intact_voter` requires the intact replica to serve during a dispute, which [it now refuses](../../bugs/disputed-replica-serves-wrong-row.md). Without that step, the removal is refused, also with `--equal-damage`.
- `waiting_read_served_by_divergent_node` failed its setup again, and its larger copy passed.
- The copy of `filter_subtract_memory` failed once in its setup, when an upsert of 15 MB exceeded its 5 s on the busy machine. The original passed twice.
