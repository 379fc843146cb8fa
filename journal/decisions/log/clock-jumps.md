# Recovering from a clock jump

## Problem

A single node's clock, or most of a cluster's, jumped 8 hours ahead for 2 s. Timestamps followed and
cannot return, and request ids were judged against them. Every write with a `request_id` was then
refused, also after a restart.

The physical part of timestamps also stood still until the clock caught up. From the source, each of
these reads differences of it: a node's reported lag, the client's routing, the retry hint, the age of
the rows in a token, the watermark that a sharded search picks, and the deletion of unused layouts.
The staleness bound and log retention do not.

## Options

| Option | Verdict |
|---|---|
| Limit how fast timestamps follow the clock | Not built. After a restart or a suspend, a jump and elapsed time look alike. |
| Clients take the id's time from the cluster | Not built. It helps only our clients. |
| Judge ids by the leader's clock, and nothing else | Unsafe: the jump drops all results, and a late copy applies again after the correction. |
| The same, refusing ids up to the newest dropped one | One id from a client that is 2 minutes fast, or that jumped too, blocks all others. |
| **The same, refusing exactly the dropped ranges, and dropping nothing for a while after a jump** | Chosen |

The entry already carries the leader's clock, as its proposed timestamp, so the log format is unchanged.
The rule starts after the entry that records cluster version 2. Everything that version 1 may have
dropped counts as dropped, so an upgrade does not repair an earlier jump.

## Timestamps that lead the clock

They advance by 63/64 of the clock's progress, counting at most 2 s an entry. This one change keeps
every reader above right within 1.6%. The first plan counted every forward step of the proposed time.
A median of peers' clocks jitters, which would have made timestamps run fast, so the clock ignores steps
back of up to 2 s.

At the moment of a jump ahead, differences are still too large once: lag spikes, and a token's next
write drops the rows from before the jump.

## Bounds

| State | Bound |
|---|---|
| Results outside the windows | 2^21 entries; the oldest go first |
| Dropped ranges | 1,024; the shortest unused gaps are closed |
| Files | Rewritten when they exceed three times the entries in memory. One id from a year ahead would otherwise keep its whole file for a year. |

Bounded memory, at-most-once and accepting every current id cannot all hold. If clients write with the
wrong time for long enough that those results are dropped, a new id with such a time looks like a late
copy, and is refused.

The first memory test bounded all buckets by twice the reserve, and failed. A jump back moves reserve
buckets into the window, whose size the write rate bounds. The test now counts exactly the buckets
outside the windows.

## Result

On a debug build with 3 and with 12 replicas on one machine, the clocks of one, most and all nodes were
moved an hour each way for 2 s. A write with a new id succeeded 0.01 to 0.13 s after each of the 12
corrections.

## `REQUEST_EXPIRED` for a write that had applied

One of 12 parallel copies of a fault test at 768 dimensions reported a missing row some seconds after a clock jump. Its history was not kept.
The first guesses were a delete that applied twice, a write refused after it was appended, and a row lost with a torn file.

Fourteen runs with only `large-clock-jump`, at 1,500 steps/s on 12 cores, gave five failures. In each, a write was visible although the Rust
client had returned `REQUEST_EXPIRED`: one of its copies applied, and another met the jumped clock. The checker counts a client's call as one
copy, so it takes such a write as refused, and such a delete looks like a lost row. That fits the first failure, but does not prove its cause.

The manual allowed this result. The clients now return `OUTCOME_UNKNOWN` instead, so the checker stays as strict. The same 14 runs then passed.
