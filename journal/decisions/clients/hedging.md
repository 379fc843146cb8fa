# One hedge rule

This extends [client-routing.md](client-routing.md).

## Problem

The client and the coordinator each had their own set of pending attempts and hedge condition, with three budgets between them.
Both hedged when every target was slow. A test allowed 600 hedges in 3,000 searches for that case.

## Design

`tidegate_core::retry` holds the attempts, the budget, the hedge delay and the rule. It reads no clock and sends nothing. Each caller keeps
its choice of targets, its timers and its reaction to each error code, which differ in most cases.

A target is slow for 100 ms after an attempt on it has exceeded the hedge delay, or until it answers one in time. A slow target gets no
hedge, and a coordinator does not return to it. Early hedges leave 50 credits of the one budget for requests to failed nodes.

| Option | Verdict |
|---|---|
| Raise the hedge delay at once when a hedge loses | Rejected on paper. One exact search would delay the hedges of all others. |
| A target is slow while any attempt on it is overdue | Rejected on paper. One long read would keep hedges from a healthy node. |
| A longer slow state | Rejected on paper. It delays the hedge around a paused node by as much. |

## Results

In simulated time, with every copy taking 40 ms, 3,000 searches at 5,000 a second cause 66 hedges. The test that one slow copy causes
no further hedges, which 6c57c8a removed, passes again.

We expected hedges to stop for good once every copy had been slow. At 1,000 searches a second they did not: the slow state expires before the median has
raised the delay, so a second round follows, for 38 hedges in all. The test checks both periods without hedges. None of this was measured on separate machines.

## Without the busy coordinator

Removing the frame interval also removed the early hedge, so a coordinator hedged after 20 ms, and its test's bound was raised from 20 to 25 ms.
The bound is 20 ms again, because a copy now waits 13 ms for the watermark instead of 15, and the hedge leaves after 18. A hedge after 19 ms still failed the test. That was not measured on separate machines. Two behaviors went with their tests: leaving
a slow log node for 3 s, and using at most two live copies for a subquery, which may now use eight.
