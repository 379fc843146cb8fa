# Bug: large batches and bulk writes of long rows make other searches on shards fail

Status: open

Found by a developer (a model) who [reproduced the documented limits](admitted-limits-0.3.md). Two shards had 10,000 searches/s while 32 clients repeated a request to another collection.

| Request | Other requests that failed |
|---|---|
| 256 searches for 1,000 hits; three nodes share 4 cores | 4.8% |
| 400 upserts of 60 KB, paced; 2 cores for each node | Up to 83% in a second |
| 10,000 short upserts, paced; three nodes share 4 cores | Up to 54% in a second |

The errors are `OVERLOADED`, `NOT_READY` and `UNAVAILABLE`.

**Cause.** Not profiled. We suspect that a batch's subqueries each count as a cheap read, and so fill the queue of the ordinary ones. The cost estimate of
pacing comes from an unsharded node, and omits sending the rows to the shards.

**Why it is open.** [Pacing](bug-sharded-bulk-writes-are-not-paced.md) did not suffice for these writes. No fix was tried for the batches.

**Tests.** `large_k_batches_fail_sharded_searches.py` and `long_rows_fail_sharded_searches.py` in `tests/known_bugs/timing_dependent`, as expected failures.
