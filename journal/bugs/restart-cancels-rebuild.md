# Bug 128: a restart silently cancelled a `rebuild`

Found by the independent testers of queries and of the operator's tools (models).

**Cause.** The request was only in memory, and the old index was still saved, so its file looked like the result.

**Fix.** The request creates a durable `<id>.rebuild` marker beside the index file, which is removed once the new index is saved. The old index
is saved meanwhile only by a purge. A start or a state transfer that finds the marker begins the rebuild again. Both scripts pass. Earlier releases ignore the marker.

**Cost.** One directory sync for each request.

**Not fixed.** By reading, a replica that never applies the request, because a state transfer skips it, misses a rebuild of the same kind.
That needs the request's timestamp in the replicated catalog, which was not tried.

**Test.** `a_rebuild_that_a_restart_interrupts_starts_again_once`, which failed before.
