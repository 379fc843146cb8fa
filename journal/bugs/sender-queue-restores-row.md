# Bug: a write that flow control kept in its sender restores a deleted row

Found by an independent tester of [the fix for queued writes](queued-write-restores-row.md) (a model). A gRPC caller sent 1,500 upserts of 8 kB without a `request_id` on a `Multiplex` stream to a paused node,
and deleted their rows on another. After the pause, the node refused about the first 4 MiB and applied the rest. The official clients set a `request_id`.

**Cause.** The rest was still in the caller's process, behind the stream's window. It reached the node after the stream had run empty, so the [check of delayed writes](../decisions/log/delayed-writes.md) took it for new.
No date can be right: a write that the caller creates while the stream drains has the same bytes at the same times, and the sender's queue has no bound.

**Fix.** Once a stall has delayed 32 KiB of a stream, its later frames count as undated (`crates/server/src/grpc/sender_queue.rs`). The first of them with a write without a `request_id` ends the stream with `UNAVAILABLE`,
and neither it nor a later one is applied. Other streams continue.

| Rejected | Obstacle |
|---|---|
| Date the stream by the pause until it is idle | A busy stream would be [refused forever](pipelined-writes-refused-after-pause.md). |
| Do so for a fixed time | A longer queue outlasts it. |
| End every stream after a stall | Load alone causes stalls, and callers with a `request_id` would lose their streams too. |

**Costs.** Such a caller must open a new stream, possibly long after the stall. On a stream with undated frames, requests other than searches are decoded once more, of a write only its options. That was not measured.

**What remains.** By reading, other calls of an HTTP/2 connection can fill its socket buffers or its 1,024 streams, and so hold back a unary call, or a stream that has had little input. [The latter is fixed](blocked-connection-restores-row.md). Closing the connection does not help a unary call,
because a gRPC library sends a call that it has not started on its next connection, where it equals a new one. This is [a limit](../../docs/reference/limits.md#indistinguishable-cases).

**Test.** `tests/known_bugs/fixed/sender_queue_restores_row.py` failed in 20 of 20 runs before the fix. The module's tests cover the rule.
