# Bug: the collection limit ignored acknowledged deletions and first results

Found by an independent tester of the API and clients (a model). At 10,000 collections, a creation right after an acknowledged
deletion got `INVALID_ARGUMENT` from another node, and so did the repeat of an applied creation. Release 0.2.0 does the same.

**Cause.** The receiving node counted the collections in its own store, which may lag, before the log could find a first result.
The other checks of local state (space, backlogs, the cluster version) give retryable errors or wait for a leader first.

**Fix.** A node that would refuse first applies every acknowledged write and counts again, or returns `UNAVAILABLE` if it cannot.
If the limit still holds, it logs a query for the first result. That returns the result of an earlier copy, or else keeps
later copies from applying.

**Cost.** A refusal needs a quorum and a log entry. It is stored as the query's `NOT_FOUND`, which a node of an earlier release
returns unchanged to a repeat.

A lagging node still accepted creations beyond the limit, which was [fixed separately](lagging-node-exceeds-collection-limit.md).

**Test.** `the_collection_limit_respects_acknowledged_deletions_and_first_results` failed before the fix.
