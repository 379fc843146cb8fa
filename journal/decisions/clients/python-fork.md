# The Python client across `fork`

## Problem

Under `gunicorn --preload`, with a client used at import, 4 of 32 workers aborted in grpcio. The client also
refused requests in a child.

## Options

A parent made one request and forked, 32 times. Each child created a new client. grpcio was 1.86.1.

| Before the fork | `GRPC_ENABLE_FORK_SUPPORT` | Children that failed |
|---|---|---|
| Channels open | unset | 0, but gRPC logged that it skipped its fork handlers |
| Channels closed 10 ms earlier | unset | 2: a segmentation fault and an abort |
| Open, or closed | 0 | 32 |
| Open, or closed | 1 | 0 |

Our plan had been to close the channels in a fork hook. It would have interrupted the parent's requests, and
the second row shows that it does not suffice. The variable passed this small test, but it affects the whole
process, and a library cannot set it before an application imports grpcio.

The client needs one bidirectional stream for each node, so it now runs that over h2 and the standard library's
sockets. A child closes the inherited descriptors and reconnects, and the parent's requests go on. One lock keeps
a fork from happening while a connection's thread is in OpenSSL. The tests fork 32 children while two threads
send requests, with and without TLS.

## Cost

Three alternating runs against three local replicas, 64 dimensions, on a machine with a load of four times its
cores. CPU times are the client's; the rates are mostly noise.

| | grpcio | h2 |
|---|---|---|
| CPU for a sequential search, µs | 709, 612, 507 | 371, 471, 421 |
| Its median latency, µs | 710, 610, 527 | 438, 572, 505 |
| CPU for a bulk-loaded row, µs | 4.1, 4.5, 4.9 | 3.7, 3.7, 5.4 |
| Searches/s of 64 asyncio tasks | 1,990, 2,544, 2,312 | 2,054, 1,198, 2,558 |

The client lost grpcio's proxy variables and its bundled root certificates. h2 also ends a connection at
`GOAWAY`, so a node's graceful shutdown makes pending requests retry on another node.
