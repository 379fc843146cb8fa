# Bug: ordinary batches on shards stalled during a rebuild

Found by an independent tester of the shard fixes (a model). Beside 3,000 searches/s and the rebuild of another collection's graph, a batch of 64 searches
for 10 hits took about 850 ms instead of 13. No release has this bug.

**Cause.** Commit 0371889 gave every batch of over 16 searches the idle priority, which is below that of the indexer.

**Fix.** Only a batch for over 16,000 hits gets it. That is the case for which [the priority helped](bug-large-k-batches-fail-sharded-searches.md).
Such a batch still waits for idle CPU time, like a [long read](bug-busy-machine-starves-costly-requests.md).

**Test.** `only_a_batch_with_many_hits_is_bulk_work` fails with the rule by count.
