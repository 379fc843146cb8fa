# Coalescing requests into frames

Status: superseded in part by [frame-batching.md](frame-batching.md)

The linger is now 4 ms; see [frame-batching.md](frame-batching.md).

## Problem

In the library trials a request cost the server 31 µs when it woke a thread and 2 µs when it shared a
frame with others. The budget for RPC and gate is 10 µs a search. But an unloaded save and search must
finish within 5 ms, and a caller that waits for each response would be held to 1,000 requests a second
by a 1 ms delay.

## Options

1. **Send when the previous frame is answered.** Not built. A node answers in about 0.2 ms, so at
   12,500 searches/s a frame would hold two or three requests.
2. **Always linger.** Not built, because of the sequential caller.
3. **Linger above a rate** (1.5 requests per linger interval, over 50 ms). A fast sequential caller
   also exceeds that rate. So lingering starts as a trial, and is suspended for 2 s if the rate then
   falls by 30%: open-loop traffic keeps its rate, and closed-loop traffic does not. Chosen.

## Measurements

One replica with 300,000 rows, 12,500 searches/s from one generator thread, alternating, on a busy
machine. The generator starts requests in batches of 0.25 ms at this rate, so even the first row has
about three requests per frame.

| Linger | Server CPU per search, µs | p50 of the quietest run, ms |
|---|---|---|
| 0 | 89.6; 87.0; 76.8 | 1.2 |
| 1 ms | 85.8; 82.7; 67.3 | 2.5 |
| 2 ms | 76.2; 90.9; 68.2 | 3.5 |

1 ms saved 4 to 9 µs in each round; 2 ms was not reliably better. Tokio's timers round up to the next
millisecond, so the real interval is between 1 and 2 ms. Sequential searches take 0.25 ms through the
client and 0.28 ms as unary calls, so the trial does not slow them measurably.

## A window of searches

A node sheds reads by their delay in its own queue. Far beyond its capacity, its I/O thread is saturated
by decoding and refusing alone, the queue moves into the HTTP/2 buffers, and every answer arrives after
its timeout. Writes on the same stream wait too. We expected the node's shedding to be enough; it was
not.

The connection now keeps at most 256 searches in flight beyond those that the node reports as pending,
sends other requests first, and sends the newest search first while the window is full. Refusing the
excess in the client would be simpler, but would fail a burst of 5,000 searches that the node can
answer well within their timeout.

One replica on 2 cores, which carries about 15,000 searches/s here, was offered 80,000 with 2,000
writes/s. Runs alternated, on shared cores.

| | Searches answered per second | Of those, within 50 ms | Write p99, ms |
|---|---|---|---|
| No window | 293; 934; 338 | 44; 61; 53 | 4,260; 4,456; 4,620 |
| Window | 4,807; 12,988; 9,619 | 367; 9,459; 6,339 | 569; 162; 142 |

The Python client has no window, because one process cannot saturate a node.
