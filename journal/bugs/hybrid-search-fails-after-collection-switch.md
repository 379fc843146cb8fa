# Bug: a sharded hybrid search fails right after its alias moves to another collection

Status: fixed

Found by an independent tester of the clients (a model). An alias moves, and the old collection is deleted. For 50 ms, hybrid searches through the alias got `NOT_READY`
long before their timeout. `restore --replace` did the same.

**Cause.** The shards answer up to 50 ms in the past, where the alias denotes the old collection. The log node opened a view of that without its text index.
[The earlier fix](hybrid-search-fails-beside-new-text-attributes.md) covered only a text index that was replaced.

**Fix.** Such a view counts as expired, so the search starts again, at the log node's current watermark.

**Cost.** Those searches ask the shards twice.

**Test.** `tests/known_bugs/fixed/hybrid_search_fails_after_collection_switch.py`.
