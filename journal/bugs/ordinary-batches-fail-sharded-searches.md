# Bug: four clients with batches failed single searches on nodes with their own cores

Found by an independent tester of the last fixes (a model). Batches of 160 searches for 100 hits made 6% to 18% of 5,000 searches/s `OVERLOADED`. No release has this bug.

**Cause.** Their subqueries shared the queue of ordinary reads. Commit 380cd37 had exempted batches for up to 16,000 hits from the
[low priority](large-k-batches-fail-sharded-searches.md). Builds from before that priority fail too; the change since 0.2.0 that caused it was not identified.

**Fix.** Every batch of over 16 searches has the low priority again. [Such batches can stall](ordinary-batches-stall-during-rebuild.md).

**Test.** `a_shard_runs_a_large_batch_on_its_bulk_workers`, with 256 searches for 10 hits.
