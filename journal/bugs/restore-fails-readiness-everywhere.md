# Bug: a restore made `/readyz` fail on every replica at once

Found by an independent tester (a model). While 200,000 rows were restored, all three replicas answered 503 for about 45 s, although
they served every other collection. A load balancer would have had no node left.

**Cause.** Readiness required the lowest watermark of all indexes to be fresh. The batches that a restore or an import has in flight
can take longer than that to index, and every replica gets them from the same log.

**Fix.** A replica that has been ready stays ready while it has a large index backlog, most live voters lag too, and its rows are fresh.
One that lags alone, is cut off or is starting still fails. Leaving out staging collections, as the tester suggested, would not cover imports.
The script passes.

**Cost.** A ready replica can answer `NOT_READY` for the collection that is being loaded, as every other replica would.

**Test.** `an_index_backlog_that_all_replicas_have_leaves_them_ready` in the server's contract tests, which timed out before.
