# The replicated log

Status: superseded in part by [write-latency.md](write-latency.md) and [write-admission.md](write-admission.md)

## Problem

Every replica takes all 30,000 writes a second, so the log's cost for a write is paid 12 times. The
budget was 4 µs for log and RPC. An unloaded write must still commit in a few milliseconds.

The figures come from `cargo bench -p tidegate-log --bench commit`, which runs all replicas in one
process with real sockets and files. The machine was shared (load average 55 to 135 on 32 cores), so
compare only figures from one table. CPU is µs for each write on one replica.

## Roofline

A 64-dimension write is about 350 bytes. Receiving, checksumming and writing it takes a few copies: at
saturation, with 1 MiB entries, a follower's log and writer threads together used 0.85 to 1.4 µs. The
rest is a fixed cost for each entry. A write plus `fdatasync` took 400 to 700 µs of CPU here, and a
thread wake-up 80 µs, three times what earlier trials on a quiet machine showed. An entry needs one
fsync and at least three wake-ups, about 800 µs. With a 50 ms p99 and two batching stages, entries
cannot be much more than 10 ms apart, so the floor at 30,000 writes/s is about 2.7 + 0.9 = 3.6 µs.

## Log files

CPU of one write and `fdatasync`, 200 each, from a Python loop whose own sleep costs 83 µs:

| | 4 KiB | 80 KiB |
|---|---|---|
| Buffered, appending | 761 | 731 |
| Buffered, over allocated blocks | 475 | 554 |
| `O_DIRECT`, appending | 638 | 693 |
| `O_DIRECT`, over allocated blocks | 572 | 587 |

The guess that `O_DIRECT` would win was wrong. Reusing segment files saves a quarter to a third. The
`raft-log` crate only appends, and we also needed recovery that cuts the log at damage and reconnects it
to the row checkpoint, so the log has its own files. [log-audit.md](log-audit.md) compares the two. Each flush is
one frame, "the log up to this id, then these entries", which covers truncation and purging too.

## Batching

The interval has since been cut to 4 ms, and small entries are applied on the log's thread; see
[write-latency.md](write-latency.md), which also supersedes the throughput section below.

The interval between entries is proportional to the cluster's write rate: none below 2,000 a second, and
10 ms from 20,000. A token bucket was rejected on paper, because one client writing in a loop would
empty it and then wait for every write. The cost falls on closed loops: one client got 469 writes/s at
a p50 of 1.9 ms, and 16 clients 3,332 at 4.6 ms.

A follower's log thread woke 555 times a second for 100 entries. Three changes, alternated three times
on 3 replicas at 30,000 writes/s (log thread, mean of the replicas):

| | CPU | p50, ms |
|---|---|---|
| Before | 3.15–3.60 | 14.2–16.0 |
| Only a smaller entry cache, so that memory stays warm | 3.02–3.43 | 13.9–15.0 |
| Only letting a commit ride on the next entry | 2.93–3.23 | 13.4–15.4 |
| Only forwarding a batch together with the acknowledgement | 2.88–3.41 | 16.0–16.7 |
| All three | 2.61–2.99 | 15.7–16.7 |

Each alone is within the noise; together they save 17%. A follower then used 2.1–2.4 in the log thread
and 1.3–1.4 in the writer, the leader 3.6–4.1 and 1.5–1.7. A later series of runs gave 2.9–3.2 and
1.6–1.7 for a follower. The profile is flat: 44% kernel, and no function of ours above 1%.

Applying entries on the log's thread would save two more wake-ups. It was not built, because a small
command such as a delete by filter can take seconds and would stop the heartbeats.

## Throughput: 500,000 writes/s was not shown

| Run, 3 replicas and their load generators | Writes/s |
|---|---|
| 4 cores, one shared disk | 219,000 |
| 7 cores, one shared disk | 322,000 |
| The same, answering each entry before the next is applied | 251,000 |
| The same on tmpfs, 7 and 6 cores | 326,000 and 477,000 |

These are single runs on a machine whose load changed between them, so they do not show what the
change gains. In the fastest, the leader's log thread used 0.81 µs a write and applying 1.47, which
would allow 680,000 a second. Three replicas at 500,000 would also write about 1 GB/s to the one disk,
which took 1.5 GB/s from `dd`. The measurement needs a quiet machine or three separate ones.

A replica replayed a backlog of 2M writes in 4.7 to 5.7 s, which extrapolates to 47 to 57 s for 20M. At
the default retention such a backlog is served by state transfer instead.

## Relaying through one follower in each zone

Superseded by [striped replication](striped-replication.md).

At 768 dimensions the leader would send 8 Gbit/s. Entries of 256 KiB or more therefore go to one
follower in each zone; the others get the ids and fetch from it. 12 replicas, 768 dimensions, about
8,000 writes/s, three alternating runs:

| | Bytes a write from the leader | Leader's log thread | Mean log thread |
|---|---|---|---|
| Direct | 34,850 | 32.6–33.0 | 8.6–9.6 |
| Relayed | 10,700–11,500 | 18.1–22.0 | 8.5–10.8 |

The work moves and does not shrink. The reference workload's 100 KB entries stay direct. Latency could
not be compared on the saturated machine. TLS raised the mean log thread from 1.8–2.0 to 2.3–2.4 with
12 replicas at 64 dimensions.

## Overload

Superseded by [one admission rule](write-admission.md).

The queues were first bounded only in bytes. With 90,000 writes/s offered to a cluster that could commit
75,000, the log kept committing behind a standing queue of 4 to 6 s, and no write was on time.

Each node now limits its outstanding writes (`write_limit.rs` in `core`; [overload.md](../serving/overload.md#late-writes) has since
lowered both delays and put the same limit in the client). It starts when even the fastest write
of three consecutive 100 ms windows has queued for 45 ms, and aims for 25 ms. Starting at 25 ms was
rejected on paper: a busy disk would then shed writes that still meet the 50 ms target. A byte floor of
a few MiB for each node was rejected too, since 12 of them are several hundred milliseconds of queue.
If shedding down to 32 writes does not help, the latency is inherent and becomes the new base.

| Offered, one run of an unoptimized build | Committed | p50 | p99, onset included |
|---|---|---|---|
| 30,000/s | 29,700/s | 16 ms | 30 ms |
| 150,000/s | 136,000/s | 38 ms | 223 ms |
| 250,000/s | 149,000/s | 37 ms | 428 ms |

The throughput figures above predate this limit.

## Failover

Superseded by [fast failover](fast-failover.md).

A follower campaigns 600 to 800 ms after the last heartbeat. With 5 of 12 replicas cut off, the leader
among them, and no other writes, writes resumed after 725 to 919 ms in 30 rounds. We expected a 450 ms
fsync to make elections time out forever and planned a backoff; with that delay injected, failover took
3.4 s, so there is none.

## Liveness bugs that the fault runner found

- **State transfer repeated forever** when more than the retention was written during one download.
  Nodes now gossip the end of their logs, and peers hold the purge for a live member, up to a bound.
- **A leader with 512 ms of inbound delay stopped all writes.** Its lease lapsed, so it refused writes,
  but its heartbeats prevented an election. It now hands over after about 2 s of that. openraft's own
  remedy goes silent at the first lapse, which would turn every 400 ms stall into an election.

Found later, by reading:

- **A leader whose applying is slow kept leading.** It now resigns when, for about 1.5 s, it has not
  applied what a follower reported 250 ms earlier. A limit on the apply time alone was rejected,
  because a delete by filter is slow on every replica.
- **A removed replica listed itself as a voter,** because the leader stops sending to it before its
  log has the final membership. A node without a leader now asks its peers for their membership.
  A message from the leader would miss a replica that is cut off during its removal.

One idle non-member once used 19% of a core. That was not reproduced: a node waiting to be added,
one with dead seeds, an unfounded one, a duplicate of a member, and a removed one before and after a
restart each used 0.3% to 1.0%, without TLS.
