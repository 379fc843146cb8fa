# Bug: two clients with large HTTP batches refuse each other on a coordinator

Found by an independent tester of [the fix that caused it](sharded-batches-exhaust-coordinator.md) (a model). On index nodes of 2 GiB with 8 shards, two clients each repeated a batch with 103 MB of hits.
In three runs, 1 of 55 requests succeeded, and the others got `OVERLOADED`. One client alone succeeds, and so do both on release 0.3.0.

**Cause.** `ResponseCharge::add_bytes` in `crates/node/src/response_memory.rs` refused whichever request added the next byte, even a finished one that needed only its JSON.
That failed charge still counted, so it could refuse the other request too.

**Fix.** The first coordinated request that reaches the limit gets priority until it ends. It and all finished responses ignore the hits of the other coordinated requests,
while the total is within twice the limit. A refused response releases its charge at once.

**Cost.** Several requests together can now take twice the limit, as one alone already could. The request without priority still gets `OVERLOADED`, and repeats its work.

**Checks.** `one_of_two_competing_requests_finishes` passes, and fails with the priority disabled. In each of two runs of the tester's script on a debug build, 13 of 26 requests succeeded, and the coordinator peaked at 475 MiB.
The script of the earlier bug still passes, now with 7 successes in 192 requests instead of none.
