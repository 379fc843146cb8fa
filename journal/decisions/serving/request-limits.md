# Bounding what a request can cost

## Problem

The contract caps a body at 32 MiB, but that alone does not bound memory. An empty protobuf element
takes 2 bytes on the wire and 70 to 200 in memory, and `""` in a JSON list takes 3 and 24. By
arithmetic, one 31 MiB `WriteRequest` of empty upserts decodes to over 1 GiB before any validation
sees it. Many bodies can also arrive at once, or slowly.

## Options

| Option | Outcome |
|---|---|
| tonic's generated server | Rejected on reading its source. It buffers and decodes a whole message on the I/O thread before the service runs, and its size error is `OUT_OF_RANGE` without our error code. |
| Reserve the declared length, and wait if the budget is used up | Rejected by reasoning. Eight clients that declare 32 MiB and send nothing would hold the budget. On HTTP/2, waiting streams also fill the connection window and stall the stream that holds a reservation. |
| Reserve as bytes arrive, and refuse with `OVERLOADED` | Chosen. Payloads up to 64 KiB are exempt, so bulk loads cannot crowd out searches. |

So the server reads gRPC's 5-byte prefix itself, and both protocols share one budget and one
timeout. A protobuf message over 500 KB is walked once with the schema's descriptors to count its
repeated elements. JSON lists stop allocating at their limit and only count the rest.

## Measurements

One node under `prlimit --data=2G` on a loaded shared machine; one run each, with 31 MiB bodies unless
stated. Memory is the rise of peak RSS; the allocator keeps freed pages, so later rows can read low.

| Input | Refused after | Memory |
|---|---|---|
| JSON vector of 16M components | 594 ms | 100 MiB |
| JSON list of 10.8M ids | 310 ms | 2 MiB |
| Attributes of 31 MiB | 394 ms | 47 MiB |
| Filter nested 16M deep | 662 ms | 76 MiB |
| HTTP body of 200 MiB (time to upload it) | 213 ms | 0 |
| Protobuf with 16M empty upserts | 1,063 ms | 95 MiB |
| gRPC message of 100 MiB | 111 ms | 3 MiB |
| 64 of the first input at once | 2.8 s; 56 got `OVERLOADED` | 611 MiB |
| A 31 MiB string of control characters as `k` | 3,669 ms | 462 MiB |

The last row was a surprise. serde puts the whole escaped value in its error, six times the input,
and we held one such error while a second parse built another to find the field's path. The first
error is now shortened and freed before the second parse. A rerun used 169 MiB. It still takes
seconds of one compute thread (7.6 s at a load average of 116), because serde escapes the value.

## Other findings

- Closing an HTTP/1.1 socket with unread input resets it, so a client that is still uploading would
  see a write error in place of the 413. The unread body is discarded for up to 5 s after the reply.
- Responses were first limited one by one (256 MiB), so a few small requests from a client that does
  not read could exhaust memory. Those of 64 KiB or more now count against 1 GiB from when they are
  built until they are written. Not counted: the one that each thread is building, and those that a
  stalled stream has collected but not encoded. A client that withholds HTTP/2 window but answers
  pings can hold the whole limit; `TCP_USER_TIMEOUT` frees only those stalled at the TCP level.
  7e90aa7 and 0c7454c fixed that by closing such a connection.
- schemathesis found that `8227498.0` is an integer in JSON Schema but not to serde, that the
  generated query parameters had lost their maxima, and that the schema forbade an empty batch which
  the server accepts. Two of its default checks cannot hold: opaque tokens, vector dimensions and the
  filter grammar are not expressible in a schema, and `timeout_ms: 0` rightly gives 503. The test
  replaces them with checks that allow only those causes.
