# Bug: a write that waited behind others of its connection restored a deleted row

**Found by:** An independent tester of release 0.4.0 (a model).

**How it showed:** A paused node held two pipelined HTTP/1.1 upserts without a `request_id`, while their rows were deleted. It refused
the first and applied the second. On a `Multiplex` stream, the requests after the 4,096th applied.

**Cause:** A request was dated by the start of its own parsing. A stall ends once the sockets have been polled, but these requests are
parsed only after earlier ones have their responses. The batched writes of a frame also ignored when the frame had been read.

**Fix:** A request is dated by the first read since its connection or stream last had no data
(`crates/server/src/transport/backlog.rs`). That also covers the frames behind a bulk frame.

**Costs:** An uncontended lock for each read from a socket; its time was not measured. After a stall, a connection's writes without
a `request_id` count as delayed until the node has caught up with it.

**Tests:** `crates/cli/tests/failure_cases/queued_writes.rs`.
