# Bug: a write that flow control kept in its sender restores a deleted row

Status: open

It is accepted, and documented as [a limit](../../docs/reference/limits.md#indistinguishable-cases).

Found by an independent tester of [the fix for queued writes](queued-write-restores-row.md) (a model). A gRPC caller sent 1,500 upserts of 8 kB without a `request_id` on a `Multiplex` stream to a paused node,
and deleted their rows on another. After the pause, the node refused about the first 4 MiB and applied the rest. The official clients set a `request_id`.

**Cause.** The rest was still in the caller's process, behind the stream's window. It reached the node's machine after the pause, and the [check of delayed writes](../decisions/log/delayed-writes.md) starts there.
Full socket buffers and the limit of 1,024 streams can hold back other requests in the same way.

**Why a node cannot date it.** In A, the caller queues a write before the delete. In B, it creates the same write after the pause, while the stream drains. The node receives the same bytes at the same times.
A must be refused, and B is an ordinary write. The sender's queue has no bound, so that holds for any time after the pause on a stream that stays busy.

| Considered, not built | Obstacle |
|---|---|
| Date a stream by the pause until it is idle | A busy stream would be [refused forever](pipelined-writes-refused-after-pause.md). |
| Do so for a fixed time | A longer queue outlasts it, and ordinary writes are refused meanwhile. |
| Close every connection after a stall | It is the only complete rule. Each stall of 200 ms, which load alone causes, would give all callers unknown outcomes, also those with a `request_id`. |

The write is still the caller's: cancelling the stream discards it, as the script's control shows.

**Expected failure.** `tests/known_bugs/timing_dependent/sender_queue_restores_row.py`.
