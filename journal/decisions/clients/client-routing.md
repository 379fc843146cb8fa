# Routing reads in the client

Status: superseded in part by [hedging.md](hedging.md)

[One hedge rule](hedging.md) supersedes the hedge condition described here.

## Problem

With 3 of 12 replicas 2 s behind, or a zone paused, searches must keep a p99 of 50 ms and fail at
most 0.1% of the time, and no healthy replica may take more than 1.15 times its even share. The gate
keeps the answers right whatever the client does, so this is only about latency and load.

## Design

Every response frame carries the node's watermark, load and leader. Nodes without traffic are pinged,
at most once per 8 requests. An idle client sends nothing.

- **Lag, not coverage.** The obvious rule, "send to a node whose watermark covers the token", has no
  candidate just after a write, because every report is older than the token. A node is therefore
  also eligible if it is within 20 ms of the most advanced one. Each watermark is extrapolated by the
  age of its report first, or a node that is merely quiet would look slow.
- **Silence.** A node that has left a frame unanswered for 20 ms gets no reads. A ping follows, so a
  slow query is not mistaken for a paused node.
- **Hedges** come from a budget of 10% that retries share. Their delay was first 25 ms or 4 times the
  mean latency; the last section has today's rule.
- **Even shares.** Of two random eligible nodes the client takes the one to which it recently sent
  less. Queue length decides only when it differs greatly. We did not build the usual
  least-outstanding rule: requests in flight grow with the round-trip time, so it would favor the
  nearest zone. For the same kind of reason, spilling out of the client's zone is an integral
  controller: nodes report rates smoothed over half a second, and choosing the lower one per request
  would oscillate. The zone rule is tested in simulation only.

## What each part gains

12 replicas and the load generator on 6 cores, 50,000 rows, 6,000 searches/s, 1,200 writes/s and 1,600
sessions, which keeps the reference rate per session. The fault starts 2 s into a 10 s window. Parts
were switched off in a throwaway build, and variants alternated. Other processes saturated the machine's
other cores, and some runs show it; all are listed.

| Fault | Variant | Search p99, ms | Failures, % |
|---|---|---|---|
| Zone paused | No silence rule, no hedges | 1,335; 213; 408 | 8.5; 7.6; 8.2 |
| | Hedges only | 453; 1,352; 1,139 | 0.76; 10.6; 0.44 |
| | Both | 18; 840; 19 | 0; 0.06; 0 |
| 3 replicas get the log 2 s late | No lag rule, no hedges | 991; 80; 206 | 0 |
| | Hedges only | 28; 96; 132 | 0 |
| | Both | 13; 42; 36 | 0 |

Hedges alone do not survive a paused zone: a third of the reads need one, and the budget pays for a
tenth. With the silence rule only the reads of the first 20 ms need one. Without the lag rule nothing
fails, because lagging nodes forward, but it costs latency. The busiest healthy replica had at most
1.04 times its even share in every run.

## A wrong assumption: close means current

A run with the leader's zone cut off had a p99 of 223 ms. That run may have been noise, but reading it
exposed a gap. During an election every watermark stops, at values a few entries apart. All nodes are
within 20 ms of each other, so all are eligible, yet a session that has read from the most advanced
one cannot be served by the others until a leader is elected. Now a node that has not reached another
node's watermark 20 ms after the client saw it gets only tokens that it covers.

| Search p99, ms | Without the rule | With it |
|---|---|---|
| Leader cut off | 41; 41; 22 | 28; 28; 14 |
| Leader's zone cut off | 1,020; 23; 17 | 26; 27; 12 |

The gain is consistent for the leader and within the noise for the zone.

## Writes

Writes go to the leader named by the node with the highest watermark, because a deposed leader that is
cut off keeps naming itself. A pending write is copied to a new leader with the same `request_id`, and
the first copy stays pending. These copies do not use the budget: at 30,000 writes/s one election
strands more writes than the budget holds, and they add no load to a node that is serving. Once a copy
may have applied, a later `UNAVAILABLE`, `OVERLOADED` or refused key is reported as `OUTCOME_UNKNOWN`.

## Unequal machines

On twelve 4-core VMs, even shares failed well below the cluster's capacity. Some hosts took 0.3 to 1.3
of a VM's cores, and the leader also parses every write. Those nodes shed reads while others were 60%
busy, and a shed read waited 20 to 100 ms for its retry. Hedges came late, because a stalled node
raised the mean latency that set their delay.

- **Costs instead of counts.** The router evens out a decayed cost. A read costs 1, times the node's
  mean number of pending reads over 10 if that is larger (over 2 on the leader). A write costs 0.3.
- **A shed read goes to another node at once**, from the same budget.
- **Hedges follow the median:** 3 times it, and at least 15 ms.

The three were measured together, in one run each, and four VMs were replaced in between, so the
table does not isolate them. Latencies are those of the worst window.

| Searches + writes/s | Before: search p99, write p99, failed | After |
|---|---|---|
| 120,000 + 24,000 | 147 ms, 161 ms, 0 | 34 ms, 48 ms, 0 |
| 150,000 + 30,000 | 160 ms, 121 ms, 1.5% | 47 ms, 76 ms, 0 |

The first version raised the cost from the first pending read on, and without a cap. At 60% load the
busiest healthy replica then had 1.15 to 1.24 times an even share, which breaks the lag target. With
the threshold it had 1.07 to 1.12. Near saturation the fastest VM takes 1.7 shares, as intended.

Hedges are not free: they were 2% to 6% of the searches on these VMs, and a hedged search runs twice.
Cancelling the slower copy was not built.
