# Bug: `timeout_ms` limits only the wait of a `Dump`

A developer (a model) [proposed](../decisions/system/admitted-limits-0.4.md) to end the stream at a `timeout_ms` that the caller has set.

**Not changed.** The schema of 0.3.0 documents the present meaning, and its `backup` and `export` send 20,000 with every dump. Their dumps of over 20 s would be cut off on an upgraded node.

A gRPC deadline limits the whole stream. With Python's gRPC library, four stalled dumps ended at their deadline of 2 s, and the node then admitted another. The manual now says so.
