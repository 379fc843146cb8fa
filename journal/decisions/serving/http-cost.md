# The cost of plain HTTP

## Problem

A stress test found that a search over HTTP costs twice the CPU of one over gRPC, and a write ten times the I/O thread's time.
The targets were 1.3 and 3 times. **The first is missed, and the second holds only for the whole process, where it held before.**

All runs used one replica on 2 cores and `tidegate bench --protocol http` on 2 others, for 3 s each, with the data in memory. The small rows are
200,000 × 64. The text rows are 100,000 × 768 float16 components with 1 KB of text. The machine's other cores were saturated, and equal runs
differed by up to 70%. So gains come from profiles, in which code that did not change shows the speed of each run.

## Where the time goes

µs of the I/O threads for each request before the changes, by `perf`, one run each:

| | Write, 64 | Search, 64 | Write, text | Search, text |
|---|--:|--:|--:|--:|
| Requests a second | 6,000 | 6,000 | 2,000 | 2,000 |
| Kernel | 27 | 37 | 47 | 59 |
| hyper, tokio and futures | 17 | 18 | 23 | 21 |
| axum | 3 | 4 | 4 | 4 |
| Parsing components | 3 | 5 | 38 | 52 |
| Other JSON | 3 | 5 | 7 | 7 |
| Allocation and copies | 6 | 8 | 12 | 15 |
| Server, node, index and all else | 13 | 98 | 24 | 172 |
| Total | 73 | 174 | 155 | 329 |

A request takes one read and one write, which is the minimum. Outside the kernel, the profile of a small write is flat. Its hottest
instructions are at the start of each layer's `poll`. We took them for stack probes, but those frames are under a page, so they are probably cache misses on the connection's state.

**Roofline.** A [bare echo](request-cost.md#roofline) takes 19 to 25 µs. At 64 dimensions, a framed search takes about 85 µs and a framed write 10 µs of an I/O thread.
So a server without any cost for HTTP and JSON would reach 1.2 to 1.3 times for a search, and about 3 times for a write.

## Changes

One build had a switch for each change. Cells give three alternating runs.

| Change | Measure | Without | With | Verdict |
|---|---|---|---|---|
| Components are parsed as `f64`, and rounded | µs of parsing in a text write | 26, 34, 33 | 20, 21, 21 | Kept: about 9% of the I/O thread |
| Searches and writes skip axum's router and extractors | µs in axum and in the server's own code, in a small write | 4.1, 4.2, 5.1 | 2.7, 4.0, 2.1 | Kept: about 3% of the I/O thread, and within the noise of the process |
| `execute_payload` holds its inner future once instead of twice; against the build before | µs of copies | 2.2, 2.2, 2.0 | 2.0, 2.4, 2.4 | Dropped |
| `sendmsg` instead of `writev`, which passes the file layer | Those calls' share of the I/O thread | 2.4%, 2.9%, 2.8% | 1.4%, 2.0%, 1.3% | Dropped: it replaces tokio's write loop for 1% |

Rounding twice gives another `f32` only if the `f64` lies halfway between two of them, or outside their normal range. Such a body is parsed again
as `f32`, so values and error messages are unchanged.

Parsers, in ns for each of 768 components, best of 15 on a busy core. JavaScript and Python print a widened `f32` with up to 17 digits.

| | Up to 9 digits | Up to 17 digits |
|---|--:|--:|
| serde_json as `f32` | 101 | 134 |
| serde_json as `f64` | 43 | 82 |
| sonic-rs as `f32` | 52 | 100 |
| fast-float2, without checking the JSON | 39 | 48 |
| serde_json only skipping the array | 34 | 102 |

## Result

µs of the process for each request, on the small rows, at 4,000 searches or 6,000 writes a second. The new build also had the dropped change to `execute_payload`.

| | Search | Write | Write, I/O threads only |
|---|---|---|---|
| HTTP before | 155, 144, 150 | 75, 77, 81 | 55, 55, 58 |
| HTTP after | 152, 143, 150 | 73, 80; one run stalled for 2 s | 53, 58 |
| gRPC | 92, 93, 77 | 31, 36, 31 | 10, 12, 10 |
| gRPC with `--linger-us 0` | 129, 126, 103 | 47, 52, 50 | 28, 32, 30 |

We had blamed the protocol, but **40% to 50% of the difference is the load generator's linger of 4 ms**, which fills frames and spares wake-ups. Without it, HTTP costs
1.1 to 1.5 times as much for a search, and 1.6 times for a write.

On the text rows, in µs of the I/O and read threads, because calibration was still running:

| | Search | Write |
|---|---|---|
| HTTP before | 367, 367 | 125, 110, 130 |
| HTTP after | 307, 353 | 115, 105, 110 |
| gRPC | 180 to 227 | 30, 35, 35 |

The two HTTP searches after the changes also had `sendmsg`, and the first one before them had 2% failures. A later series of searches is left out: on a busier machine, both builds and gRPC failed up to 55% of them.

## Not built

| Option | Reason |
|---|---|
| Serving HTTP/1.1 without hyper | By the profile it saves at most a quarter of a small write and a tenth of a search. It needs a second implementation of framing, timeouts, cancellation and shutdown. |
| Submitting the writes of several connections together | The log's queue takes 0.3% of the I/O thread, and the log thread costs the same under both protocols. |
| Encoding hits straight from the view | All copies are 2% of a text search. |
| Delaying wake-ups | It [gained 8% to 15%](request-cost.md#changes) once, and [nothing](read-admission.md#changes) later. |

Parsing still takes 20 to 30 µs at 768 dimensions. A request field with the components' bytes in base64 would remove most of that.
