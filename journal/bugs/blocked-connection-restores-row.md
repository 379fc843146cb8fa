# Bug: a write that other streams kept in its sender restores a deleted row

Found by reading, as the remainder of [the fix for one full stream](sender-queue-restores-row.md), and reproduced by a developer (a model). Reads on twelve `Multiplex` streams filled the socket
buffers of a connection to a paused node. Another stream of that connection sent one upsert without a `request_id`, and its row was deleted on another node. After the pause, the row returned.

**Cause.** The node took a stream's sender for blocked only if that stream itself had 32 KiB of input in the stall.

**Fix.** The connection records the first stall that delays 32 KiB of its input (`crates/server/src/transport/backlog.rs`). On each stream that had begun by then, frames after that stall are undated,
so the first write without a `request_id` ends the stream with `UNAVAILABLE`. A stream that begins later is unaffected.

**Cost.** After such a stall, an idle stream of that connection must be reopened too, unless its writes have a `request_id`. The official clients set one.

**What remains.** A call, unary or streaming, that its sender has not started by the end of the stall equals a new one.

**Tests.** `a_stream_gets_the_first_stall_since_its_start_that_filled_the_connection`, `a_small_frame_is_undated_after_a_stall_that_filled_its_connection`,
and `tests/known_bugs/fixed/blocked_connection_restores_row.py`.
