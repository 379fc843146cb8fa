# Bug: a connection without stream ids was never replaced

A lead that a developer (a model) confirmed in the source of h2 and hyper. It was not shown on real processes, since
it takes 2^30 calls, or 12 days at 1,000 a second.

**Cause.** An index node passes each scan, count or large write to a log node in a call of its own, on the connection
of their shared stream. After the last stream id, h2 refuses new calls. The shared stream stays healthy, so nothing
reconnects. The replicas' own protocol does not use HTTP/2, and a client's requests share one stream.

**Fix.** `ChannelPool` counts the calls of each connection, and opens another after 2^29. Running calls continue.

**Cost.** One more connection from then on.

**Test.** `channel_is_replaced_before_its_stream_ids_overflow` presets the count, and fails without the limit.
