# Bug: two clients with large HTTP batches refuse each other on a coordinator

Status: open

Found by an independent tester of [the fix that caused it](sharded-batches-exhaust-coordinator.md) (a model). On index nodes of 2 GiB with 8 shards, two clients each repeated a batch with 103 MB of hits.
In three runs, 1 of 55 requests succeeded, and the others got `OVERLOADED`. One client alone succeeds, and so do both on release 0.3.0.

**Cause.** `ResponseCharge::add_bytes` in `crates/node/src/response_memory.rs` refuses whichever request adds the next byte, even a finished one that needs only its JSON.
That failed charge still counts, so it can refuse the other request too.

**Fix considered.** Never refuse the oldest request within its own limit, and undo a failed charge at once. It was not tried.
