# Bug 134: a huge delete or a wide update resets all shard copies

Status: open

Our own documents admitted it, and an independent tester (a model) reproduced it. The tester of the shards added the
update. Searches of other collections stall for most of a second.

**Cause.** The publisher skipped changes, and so sent every copy a snapshot, if over 2M rows were queued or one segment
exceeded 128 MiB. A copy serves nothing during a snapshot.

**Fixed part.** The largest batch no longer counts as backlog, so one write is limited only by its bytes.
`a_copy_keeps_serving_through_a_write_that_exceeds_the_queue` failed before that. The script that deletes 2.2M rows
passes; its slowest search took 31 ms.

**Open part.** A write whose changes exceed 128 MiB still resets the copies: `wide_update_resets_all_copies` shows a
stall of 0.66 s. No answer is wrong. A fix needs updates without vectors in the stream, or copies that serve their old
watermark during a snapshot. The latter leaves a gap in each history, around which coordinators would have to agree. We
built neither. `a_copy_keeps_serving_through_a_write_that_exceeds_the_ring` is marked as expected to fail.
