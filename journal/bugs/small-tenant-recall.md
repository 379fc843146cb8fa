# Bug 68: a small tenant's recall on shards stayed at 0.5

Found by an independent tester of the shards (a model). A tenant with 200 scattered rows and 1% of the searches had a recall of 0.525.

**Cause.** All filters with a similar radius shared one shard limit, and radii were clamped. Frequent filters whose hits lie in one shard
set the limit, and the rare one took all the misses.

**Fix.** Samples of one filter say nothing about the distant matches of another. A search asks every shard if its radius passes the clamp,
and a filtered one also if its radius exceeds `max_prior_radius` or twice the squared distance of the query's cell. Classes now also differ by the
order of magnitude of `k`. The script gives 1.000.

**What failed.** The design review (a model) found that the clamp rule alone passes the script and leaves a recall of 0.835 on other data.
Its rule with `max_prior_radius` fails too, once 5% of the rows are outliers, which raise that radius: 0.928. Hence the bound relative to the query's cell.

**Cost.** Selective filters, and filters whose matches lie far from the query, ask every shard. Filters with near hits still share a limit.

**Test.** `a_rare_scattered_filter_does_not_inherit_the_limit_of_a_frequent_local_one`, with and without outliers: 0.78 before.
