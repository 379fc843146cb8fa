# The gate

## Problem

A read may be served only at a watermark that covers its token and its staleness bound, and the test
runs on every search. The budget for RPC and gate together is about 10 µs. The gate must also
behave when the test fails, which is routine: the reference workload searches on another replica right after
a write, so the entry is often a millisecond away.

## One requirement, one test

The token, the staleness bound and a strong read all reduce to one timestamp that the view must
cover. The log keeps recent quorum-confirmed commit timestamps with the time at which each was
requested, so the staleness bound is a lookup, and a strong read only replaces that lookup by a
confirmation requested after its arrival. The fast path takes no timer and allocates no waiter; the
rest of the gate is a boxed future that exists only for a lagging read.

The token is checked twice, before and after the view is opened, because an operator can start a new
epoch in between. The watermark is asserted against the requirement a second time in the gate,
independently of the engine's test.

## Predicting the wait

The first idea was to compare the physical parts of the token and the watermark, and to forward when
the gap exceeds 10 ms. That is wrong on an idle cluster: the watermark is as old as the last tick,
hundreds of milliseconds, although the entry is about to arrive. Every read-after-write on a quiet
cluster would have been forwarded to a replica in the same state. This was caught on paper, not measured.

The gap is therefore trusted only for 500 ms after a short wait has expired. A healthy node always
waits first; a lagging node pays one 10 ms wait per 500 ms and forwards everything else at once.

## Waiting

Options considered, none benchmarked against the others:

| Option | Why not, or why |
|---|---|
| A heap of waiters ordered by timestamp, woken by the indexer | Watermarks are per collection and per index, so there would be one heap for each, and the indexer would do the waking. |
| Every waiter subscribes to the watermark channel | With a full queue and 250 watermark changes a second, that is a million wake-ups a second on the node that is already behind. |
| Subscribe while at most 256 reads wait, else poll every 20 ms (chosen) | A few lines, no cost on the indexer, and the added latency falls only on reads that are far over the latency target anyway. |

## Forwarding

Forwarding needs routing by watermark, two choices, hedging and a retry budget, which is what the
client does. The node therefore embeds the client, with no zone preference: when three of a zone's
four replicas lag, preferring the zone would send all of their load to the fourth. Credits bound the
forwarded reads in flight from each node, and shrink with the target's queue. A forwarded read gets
only the short wait at its target, so no queue forms there. The comparison with naive waiting and
naive rerouting is in [lag-handling.md](lag-handling.md).

## Backpressure on writes

The contract allows `OVERLOADED` when most indexes are behind. Returning it at once would make a
plain loop of large HTTP writes fail halfway through a load, so each node holds up to 64 such writes
and retries them every 20 ms. It stops 100 ms before the deadline, because a proposal at the last
moment would turn a clean refusal into `OUTCOME_UNKNOWN`.
