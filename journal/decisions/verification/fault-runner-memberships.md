# Memberships, reboots and vacuous passes in the fault runner

This extends [fault-testing.md](fault-testing.md).

## Problem

Independent testers found the two worst bugs of 0.2.0 with documented procedures, and no fault run had. A founder that refilled its disk
elected itself (bug 1), and one with a disk from before the growth led alone (bug 2). Both need a log with a one-voter membership. The runner
founded every cluster at its final size, and never removed a flush record.

## Design

A run can start from one node. It has the faults `grow`, `shrink`, `reboot`, `earlier-membership` and `interrupted-refill`, and `power-loss` is a reboot.
Two things are not left to chance. Every second injection of the last two faults hits the earliest member. The refilling node's links open
for one request's time every 25 ms, so that it is cut off near the start of the log on a fast machine too.

`restart-with-zone-down` still drops unsynced writes without a reboot. With one, it is the
[open bug](../../bugs/reboot-with-member-down-stops-majority.md), which has its own test.

## Does it find the bugs?

Each run started from one node, with the default log retention and the quick tests' workload. To take the fixes out, we enabled elections as
soon as a node has a fence (bug 1), or dropped `is_awaiting_seeds` from the conditions of a round (bug 2).

| Build | Fault | Violations in each run |
|---|---|---|
| 0.2.0 | `interrupted-refill` | 42,784, of which 12,375 `NoStaleRow` and 390 `StrongRead`; r0 panicked |
| 0.2.0 | `earlier-membership` | 37,186, of which 5,068 `NoStaleRow` and 16 `StrongRead` |
| 0.2.0 | Only `grow` and `reboot` | Only `OwnWrite` (2,011), because the checker applied the token rule of 0.3.0 |
| Without fix 1 | `interrupted-refill` | 749 and 511 |
| Without fix 1 | `earlier-membership` | 5,887 and 3,119 |
| Without fix 2 | `earlier-membership` | 11,421 and 10,416 |
| With both fixes | Both | 0 |

The last three rows have the schedule of `a_founder_with_an_old_or_empty_disk_does_not_lead_alone`.

The simulation already grew from one founder, removed members and rebooted single machines. It overwrote its earliest disk copies within seconds,
started all stopped nodes together, and replaced no member. `--earlier-memberships` adds those cases, and is a flag so that existing seeds keep their schedules.
Failures in 8 seeds of 15 s, with 3 replicas and one founder:

| | Without the flag | With it |
|---|---|---|
| Without fix 1 | 3 | 5 |
| Without fix 2 | 0 | 5 |

With both fixes 24 of 24 pass, as do 24 with five replicas, two of them removable. The simulation's seeds still name every machine, and it retires none for good.

## Strictness

| Before | Now |
|---|---|
| A run passed if every heavy request failed | Requests continue until one writer completes, or one read is answered |
| A clock jump excused any later expiry of a running heavy client | It excuses the write that it overlaps, if half of the voters jump. A strong count then must find all of its rows or none. |
| Heavy writes never required `deleted_count`; `record` kept the exemptions for 0.1.0 | Both end when the cluster version rises |
| Uncertain results had no limit | 5% of the checked rows and 20% of the checked reads |
| Upgrades from 0.1.0 skipped four faults, and CI used three others | Only large clock jumps wait, for the last log node of 0.1.0. CI runs all seven. |

Two coordinator tests that [hedging](../clients/hedging.md) lists as removed are back, for the present behavior. A slow log node is avoided for 100 ms instead of 3 s, and its
hedged search takes 20 ms instead of less. Each impaired copy costs exactly one further subquery; the former limit of two live copies was
[bug 43](../../bugs/lagging-replica-never-fails-over.md).

## What failed

- The first limit compared skipped rows with checked reads, and failed a correct run with 229 skipped rows, 2,664 reads and 137,241 rows read back.
  Four minutes of only clock jumps and heavy writes skip 0.8% of the rows.
- At first every injection retried its heavy writes by itself. At a load average of 500, such a run left 874 MB of rows, and its writers did not finish in 270 s.
  We did not record their errors; each delete has to filter the rows that failed writers leave. Now one writer retries at a time.
- A limit of 90 s for the heavy clients failed once at that load. It was less than the timeouts of one writer's requests.
- A repeated `DELETE` of a member got `NOT_FOUND` until the timeout, because an earlier attempt had removed it. The runner now accepts that from a repeat.
