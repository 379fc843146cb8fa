# A write must have a `request_id`

## Problem

Release 0.4.0 [inferred whether a write without an id was delayed](delayed-writes.md), from boot clocks, stall probes, socket backlogs and a history of 524,288 row hashes. That took 1,562 lines in three crates
besides their call sites, had 22 bug entries, and still failed both ways:

| Failure | Rate |
|---|---|
| [A retransmission after a partition of 1 s](../../bugs/retransmitted-write-restores-row.md) restored a deleted row | 12 of 12 rounds, and 0 of 12 with an id |
| [A busy index node](../../bugs/index-node-backpressure-refuses-writes.md) refused upserts of 15 MB without a fault | 17 of 36 |

The wrong guess was that a write is delayed inside the cluster. No node can see a delay before the write's first byte reaches it.

## Options

Only the last was built.

| Option | Result |
|---|---|
| More detection | It cannot see the retransmission, and each earlier fix of a missed delay caused refusals of healthy writes. |
| Date a write by its token | A token is as old as the session's last request, so an idle session's write looks delayed. |
| Warn for one release, and then require the id | The default would restore deleted rows for that release. Release 0.4.0 accepts the id, so callers can add it before they upgrade. |
| Require it on every change | It also covers [aliases, keys and settings](../../bugs/late-change-without-request-id.md), but breaks every script that creates a collection. Those requests are rare, and change no stored row. |
| **Require it on `write` and on the deletion of a collection, unless `at_least_once` is true** | Deduplication decides every late copy at apply, so no timing takes part. Plain HTTP callers must add a field, and need a clock within 125 s of the cluster's. |

## Design

- A log node checks for the id after the other stateless checks, so a malformed write gets its own error. An index node checks before it adds the id that covers its own retries.
- The clients have no `at_least_once` option, because they always send an id.
- The leader keeps its list of unapplied batches, which [preconditions](leader-preconditions.md) need.
- A follower of 0.4.0 still sends `ForwardWithPositions` and `FetchPosition`. A new leader ignores the positions and reports none, so during a rolling upgrade a write without an id through an old node is not checked for delay.
  The protobuf fields of positions are reserved.

## What was measured

The change was made for correctness, and its effect on CPU time was not measured. It removes two timers of 50 ms, a request to the leader every 500 ms, a hash of each applied row, and a clock reading for each socket read.
