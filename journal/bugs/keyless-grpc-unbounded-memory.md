# Bug 20: a caller without a key held node memory through gRPC health

**Found by** an independent tester of the limits (a model): 400 incomplete messages on one connection held 1.7 GiB for good.

**Cause.** Health and reflection went straight to tonic, which buffers 4 MiB a message without a timeout.

**Fix.** `grpc/standard_services.rs` reads their messages with the node's own reader: at most 1 KiB, within 30 s. That alone, the
suggested fix, leaves two cases: 1,024 `Watch` calls on each connection, and reflection calls whose unread responses
fill each stream's buffers. So a connection has at most 16 calls without a key, and a node 32 such reflection calls. A call counts until its
response bytes have left the buffers. Health has no limit for the whole node, because filling that would fail the operator's probes.

**Cost.** An idle reflection stream ends after 30 s. A proxy that passes over 16 health calls on one connection must send a key.

**Test.** `crates/server/tests/contract/standard_services.rs`. The script passes.
