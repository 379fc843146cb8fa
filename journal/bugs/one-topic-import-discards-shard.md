# Bug: an import of one topic passes the write limit, and the shard's copy is discarded

Found by an independent tester of the operator's tools (a model). With 12 neighborhood shards of one copy each, on nodes of
500 MiB, an import of 625 MiB near one center made a node discard its copy in 4 of 4 runs. In 3, searches of another
collection got 503 for a while. The same rows do not discard the copy of a single shard. Release 0.2.0 has the bug too.

With nodes of 150 MiB, the tester also saw the single shard's copy discarded once. That case was not investigated; it may be
[the bug of large writes](large-write-discards-index-copies.md).

**Cause.** The limit on unreported writes multiplied a copy's budget by the number of shards, which assumes even writes. With more
than 5 shards, the result exceeded the free memory of a node that got them all.

**Fix.** The limit assumes that any copy may receive every row. The import can now lead to a new layout, and a node may still
discard a copy of the retired one.

**Cost.** Between two reports, a cluster takes a fifth of one node's free memory, however many shards it has.

**Test.** `unreported_rows_must_not_exhaust_any_one_shard`.
