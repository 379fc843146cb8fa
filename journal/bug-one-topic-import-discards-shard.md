# Bug: an import of one topic passes the write limit, and the shard's copy is discarded

Status: open

Found by an independent tester of the operator's tools (a model). With 12 neighborhood shards of one copy each, on nodes of
500 MiB, an import of 625 MiB near one center made a node discard its copy in 4 of 4 runs. In 3, searches of another
collection got 503 for a while. The same rows do not discard the copy of a single shard. Release 0.2.0 has the bug too.

With nodes of 150 MiB, the tester also saw the single shard's copy discarded once. That case was not investigated; it may be
[the bug of large writes](bug-large-write-discards-index-copies.md).

**Cause, from the source.** `compute_max_written_bytes` in `crates/node/src/space/shard_memory.rs` multiplies a copy's budget
by `shard_count`, which assumes even writes. With more than 5 shards, the result exceeds the free memory of a node that gets them all.

**Why it is open.** It was found too late for a fix to be tested, and none was tried.

**Test.** `tests/known_bugs/timing_dependent/one_topic_import_discards_shard.py`, as an expected failure.
