# Bug: a lagging node accepted creations beyond 10,000 collections

Found by the developer (a model) who fixed [wrong refusals at that limit](collection-limit-ignores-token-and-repeat.md).
Creations that did not overlap could exceed the limit through a node that had not applied the earlier ones. That fix only
added the case to `docs/reference/limits.md`, which has its earlier promise again.

**Cause.** The receiving node counted the collections in its own store, and caught up only before a refusal.

**Fix.** The node asks the leader, which counts after a quorum has confirmed it. Below the limit the creation proceeds, however far
the node lags. At the limit, the node catches up and decides, or returns `UNAVAILABLE`. Below cluster version 3, the leader may
lack that peer message, so the node always catches up. A restore needs neither step.

Adding the node's unapplied entries to its own count would not be safe: an entry holds many commands, and a node that was paused
does not know how many entries it lacks.

**Cost.** One more quorum round trip for each creation. Below cluster version 3, a node that lags by more than `timeout_ms`
answers a creation with `UNAVAILABLE`. A node of release 0.2.0 still uses its own count.

**Test.** The last step of `the_collection_limit_respects_acknowledged_deletions_and_first_results` failed before the fix. A
follower that receives no entries must accept collection 10,000 and not the next.
