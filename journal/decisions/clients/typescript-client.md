# The TypeScript client

**Problem.** A Node back end had to handle tokens and request ids itself, and had no routing or retries. `fetch` is the only transport that
Node, browsers and edge runtimes share. It shows neither connections nor upload progress, on which the other clients rely.

## Tokens are opaque

| Option | Result |
|---|---|
| Parse and merge tokens, as Python does | A third copy of a format that changes. Not built. |
| Keep the token with the highest reported timestamp | It loses the own rows of overlapping writes, and a token from a cookie comes without a timestamp. Not built. |
| Keep a set; a response replaces the tokens that its request carried | Chosen. |

The client reads only a token's timestamp, to [check the watermark](../../bugs/typescript-accepts-stale-response.md) of a response.

Above 8 tokens, nodes reduce the set in a tree of `GET` requests. Concurrent requests share a reduction unless it began before their session's
last response: 100 requests with 100 tokens make 16 merges. A node of 0.3.0 refuses lists, and the client then tries another. It recognizes the
refusal instead of reading the node's version, which it cannot know behind a load balancer. The cost is that overlapping requests need one node of 0.4.

## Cluster identity

The first design verified each URL by `/v1/status`. When another cluster took over a verified URL, a write without a token applied there, because
`fetch` reconnects silently. Requests now carry `tidegate-cluster-id`, which the node checks. Attaching some token of the cluster to new
sessions would have needed no server change, but a forced recovery can invalidate that token. A foreign node of 0.3.0 ignores the header.

## Outcomes

Only Node reports that a request failed before it was sent. Chromium resends a request whose reused connection closes, so a refusal may be that of a hidden second copy.
Outside Node, a retryable refusal therefore leaves the outcome open. After an open copy, only an error with a token is final for all copies.

## Failover

A ping uses its own HTTP/1.1 connection, so an upload does not make its node look silent, as it [does in the other clients](../../bugs/slow-uplink-fails-large-writes.md).
A large transfer gets a copy only if its node is silent or half of the time is gone. The second rule is for [one slow node](../../bugs/one-slow-node-fails-requests.md).
With default timeouts and 3 replicas, none of 11,637 requests failed in one run. The slowest write took 1,033 ms with a paused leader and 90 ms with a killed one; the slowest read took 64 ms.

## Encoding

All figures are from Node 20 on a saturated AMD EPYC, and vary by about 30% between runs. For 1,000 vectors of 768 float32 values:

| Encoder | CPU ms | MB |
|---|---|---|
| `JSON.stringify`, which prints up to 17 digits | 128 to 162 | 15.8 |
| `toPrecision(9)` | 141 to 196 | 9.8 |
| Nine digits and an exponent into a byte buffer, with `Math.log10` | 67 to 69 | 10.8 |
| The same with the exponent from a table (chosen) | 35 | 10.9 |

20 million float32 values, evenly spaced over all bit patterns, parsed back unchanged. Concatenation in place of `join` took the whole request from 133 to 116 ms.

Median wall time and client CPU in milliseconds, from `benchmarks/time-operations.ts` against one node built at opt-level 1:

| Request | Client wall | Client CPU | Plain `fetch` wall | Plain `fetch` CPU |
|---|---|---|---|---|
| Top-10 search, 64 dimensions | 1.46 | 1.32 | 1.10 | 0.97 |
| Top-10 search, 768 | 3.75 | 1.63 | 3.93 | 1.65 |
| Upsert 1 row, 768 | 2.72 | 1.43 | 2.44 | 1.17 |
| Upsert 1,000 rows, 64 (first, before the JIT is warm) | 45 | 40 | 41 | 21 |
| Upsert 1,000 rows, 768 | 207 | 123 | 324 | 193 |
| Get 1,000 rows, 768 | 180 | 133 | 130 | 95 |
| 640 upserts in one session, 64 at a time, 64 dimensions | 484 | 569 | 361 | 426 |

Before the table and the concatenation, the large upsert took 201 ms of CPU, as much as plain `fetch`.
