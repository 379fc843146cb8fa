# Bug: a single search of over 6 s loses its watermark between its rounds

Found by an independent tester of the sharding fixes (a model).
Under overwrites, a search with a costly filter got `NOT_READY` from a healthy cluster. With `--placement hash` it succeeds.

**Cause.** Only [batches](long-batch-never-finishes.md) renewed their watermark, so the shards of the second round had
dropped it.

**Fix.** Every attempt that lasts a second renews its watermark. A node that keeps a watermark keeps all later ones, so an
attempt skips its renewal if the coordinator has renewed an equal or older one within the last second. Renewals therefore do
not multiply with the searches that wait under overload.

**Cost.** One more timer for each coordinated search, which we did not measure. While slow searches run, a coordinator sends
each shard about one more subquery a second.

**Tests.** `a_single_search_renews_its_watermark_while_it_waits_for_a_slow_shard` and
`slow_searches_share_the_renewals_of_the_oldest_watermark` failed without the fix. On real processes, a search that got
`NOT_READY` after 31 s now succeeds after 44 s.
