# The CPU cost of a request

Status: superseded in part by [read-admission.md](read-admission.md)

Pacing has since been removed; see [read-admission.md](read-admission.md).

## Problem

A replica serves 12,500 searches a second, and the budget for RPC and gate is 10 µs each. Trials
before the design showed 31 µs for a stream message that wakes a thread, 2 µs for a coalesced one,
and twice the cost on four threads as on one.

`crates/server/examples/rpc_cost.rs` measures it: Poisson searches with a token on a 10-row
collection, returning 10 hits with attributes. The figure is the whole process's CPU per search, so
it includes the gate and a trivial search. Ranges are three runs of 3 s on an 8-core VM.

## Roofline

A request that arrives alone needs a wake-up, a read and a write. A throwaway C epoll server that
only answers 480 bytes with 960, on the same 64 connections at the same rate, took **19 to 25 µs**.
On loopback, that includes delivering the reply and waking the client. No server-side change gets an
unbatched request near 10 µs; only several requests in one frame do.

A profile of the unbatched stream agreed: half of the samples were in the kernel, 22% in the two
functions that wake and switch threads, and no function of ours or of h2 exceeded 3%. Replacing
HTTP/2 with raw frames was therefore not tried.

## Changes

CPU µs per search at 12,500 a second. Each row adds one change to the row above.

| | Stream | Unary gRPC | HTTP/JSON | p50 |
|---|---|---|---|---|
| 64 connections spread over 4 threads | 49–64 | 75–83 | 64–75 | 0.14–0.26 ms |
| Packed onto as few threads as the load needs | 39–43 | 58–64 | 57–68 | 0.15–0.31 ms |
| At most one wake-up per 500 µs | 37–39 | 49–57 | 49–55 | 0.52–0.70 ms |
| 2 connections, so that the client's 1 ms linger fills frames | 12–15 | | | 1–2 ms |

The first row ran later than the others and from an earlier build. Alternating it with packing in
one build, on a busier machine, gave 59–64 against 43–50, 81–85 against 60–68, and 69–74 against 53–56.

**Packing** needs connections that can change threads, because they outlive any load pattern. The
socket re-registers with the runtime that polls it, and a connection's HTTP/2 streams run inside its
task. We expected the latter to save CPU too, but it did not: with one task per stream, the spread
case took 54–63 µs against 59–64, and 73–91 against 81–85 for unary calls. A work-stealing runtime
was ruled out by the earlier trials.

**Pacing** gained 8% to 15%, less than we guessed. A thread that is 50% to 70% busy already finds
several messages on many wake-ups, and the read and the write of each remain. At 6,000 a second the
stream showed no gain (45–50 against 38–49) and HTTP 9% (60–67 against 54–63). An interval of 1 ms
saved no more than 500 µs and doubled the latency. In the reference workload, whose client already batches,
there was no measurable effect: 2.33–2.63 cores for three replicas with pacing and 2.13–2.73 without.
It stays on for the callers that cannot batch, at 0.4 ms of a 50 ms target, and only above 4,000
messages a second on a thread.

Unconditional pacing is harmful to callers that wait for each response, so the pacer compares the
paced rate with the unpaced one and backs off:

| HTTP searches a second, closed loop | 1 connection | 4 connections |
|---|---|---|
| No pacing | 6,200–6,900 | 23,800–28,200 |
| Always paced (one run, busier machine) | 2,000 | 7,900 |
| Paced only while the rate holds | 6,200–7,600 | 26,200–28,700 |

## Result

The stream with full frames costs 12 to 15 µs with the search included, just above the budget. One
request per frame costs about 1.8 times the echo server, and unary gRPC and HTTP about 2.5 times.
Applications should share one client in each process, so that frames fill.
