# One rule for the size of frames

This supersedes the linger of [client-coalescing.md](client-coalescing.md), and the tick of [shard-search.md](shard-search.md).

## Problem

Three mechanisms timed a stream's frames: the client's linger of 1 ms, an index node's tick, which also held responses, and an interval
that nodes requested from their clients. The last two overrode the first, so a busier node could get more frames. On virtual machines an
exchange of frames costs 110 to 420 µs outside the process, and a linger of 4 ms halved that CPU time under the reference workload.

## Design

Only the sender's linger remains, at 4 ms by default. A frame leaves at once if requests were left out of the one before, or if that held the
only request in flight. Responses are never held.

The longer linger exposed two faults of the trial that recognizes callers who wait for each response:

- A sequential caller would start a trial after 128 requests, and then wait 4 ms for each of the next 100. Hence the rule on a lone request.
- Only the first window was compared with the rate before it. Waiting callers that took over from an open loop stayed at one frame in
  4 ms. Every window is now compared with the previous one.
