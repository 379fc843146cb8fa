# The Python client

The client no longer uses grpcio; see [python-fork.md](python-fork.md).

## Transport

Bulk load must reach 100,000 rows/s from one process, which allows 10 µs a row, and the client must
route by watermark. Only the multiplexed gRPC stream reports node states, so the client uses it. Native
bindings to the Rust client would have shared the routing code, but `pip install` would then need a
Rust toolchain. The rules exist twice instead, and the Python modules name their counterparts.

A packed `repeated float` has the same wire format as `bytes`. The build rewrites the server's protobuf
file accordingly before compiling it, so a NumPy row is one copy and not 64 Python floats. Generating at
build time also means that the messages cannot go stale. A row with two or three attributes costs 3.6
to 4.7 µs of client CPU, and the servers limit the rate.

The price is latency. A request passes from the caller to gRPC's sending thread, and its response
through a polling thread and a reader thread. A sequential call took 0.5 to 0.7 ms longer than from
Rust in the quietest run, and 1 to 3 ms longer on a saturated machine, where each hand-over is slow.
Of 790 µs of CPU for a `get`, 190 µs were on the calling thread. 64 asyncio tasks reached 2,700
to 4,700 searches/s. `search_batch` avoids most of this.

## Synchronous and asyncio without duplication

Each request is a state machine that never blocks. Two short functions drive it, one waiting on a queue
and one on an event. The operations are plain functions that return such a machine, and a `ParamSpec`
wrapper turns each into a method of either session, so both are fully typed from one definition. gRPC's
own asyncio API was not used: it ties a channel to one event loop and would need a second connection
class. Bulk load is one more machine, which owns four requests.

## Mistakes

- mypy reported that the example's tokenizer had no `enable_truncation`. We silenced that as a gap in
  the stubs. The library had changed its API in version 1, and the test failed on the same line.
- The manual first gave `pip install "tidegate @ git+file://…"`, which pip 23.2 refuses.
