# Bug: the manual said that no start reads the long vectors

Found by an independent tester of histories under faults (a model). With 61 MB of vectors, a restarted index node read 70 MB before it was ready, and a log node 5 MB.

**Cause.** The manual was wrong. `ShardWriter::open` verifies every record on purpose: the indexer cannot skip a row, so damage that it finds first restarts the process.

**Fix.** The pages on storage and sharding state that an index node reads its copies once at a start. No code changed, so there is no test.
