# The CPU outside the index

## Problem

Outside the vector index, a search took about 17 µs and a write 13, against floors of 5 and 4. The profiles are flat: apart from
copies and thread switches, no function has 3% of an I/O thread that serves only writes. Caches are cold after each wake-up, so
[fewer log entries](../log/entry-pacing.md) gained more than all cheaper code.

## Changes

Builds ran at the same time on a busy machine, once each.

| Change | Gain by itself |
|---|---|
| SIMD base64 for tokens; attributes and write responses with fewer allocations | I/O threads at 30,000 writes/s: 0.249 to 0.227 core |
| A command is decoded once at apply, instead of three times | Log thread: 0.167 to 0.156 core |
| Periodic tasks wake at multiples of their period | Log and main threads of an idle node: 0.0105 to 0.0081 core |
| HTTP: a boxed write future, `itoa`, and `memchr` before the regular expression | About 1%, within the noise |
| Filtered searches scan the tails last; a follower replaces its failure timer at each entry | Not measured |

On a quiet machine, one replica with 1M × 64 rows, in three alternating runs of 10 s:

| Build | 12,500 searches/s and 30,000 writes/s, cores | HTTP, 6,000 and 5,000 | Build: wall s, CPU s |
|---|---|---|---|
| 7d865915 | 2.00 to 2.21 | 1.74 to 1.89 | |
| d56c9e2c: pacing, and all of the above but the tails | 2.00, 2.03, 1.92 | 1.68, 1.66, 1.72 | 252, 2,380 |
| With thin LTO | 1.87, 1.90, 1.84 | 1.67, 1.63, 1.61 | 282, 2,660 |
| With thin LTO and one codegen unit | 2.35, 2.36, 2.29 | 1.78, 1.71, 1.76 | 412, 2,135 |

Calibration was still running, and is about half of LTO's gain. [Later runs](../indexes/scan-instructions.md) found none, so LTO is off. We expected one codegen unit to be fastest. It slowed the
searching and calibrating threads, and we did not find out why.

## Not built

| Attempt | Result |
|---|---|
| Vectors as raw JSON, parsed by `lexical` or `fast-float2` | 55 to 58 ns a component against serde's 42, because skipping the text already takes 35 |
| One lock of the deduplication window for each group of commands | At most 7% of the log thread, which is 0.01 core |
| I/O threads that sleep 1 ms before they poll | Inconclusive: the machine was saturated |

## What remains

An HTTP request costs about 78 µs more than a framed one, by subtraction in the runs above. Of that, about 30% is the kernel, 28% hyper, axum and
tokio, 10% allocation and copies, and 9% JSON. A large gain needs an HTTP/1.1 path that feeds searches and writes to the batches directly.

At 100 searches and 240 writes a second on 100,000 × 768 rows, d56c9e2c took 0.28 to 0.34 core, and Redis 0.61 to 0.64 some minutes earlier.
That misses the target of 0.4 times Redis.
