# Bug: a filter with few matches and many candidates was searched approximately

Status: fixed

Found by an independent tester of filters (a model). `{"opened": {"$lte": T}, "closed": {"$gt": T}}` matched 200 of 100,000 rows, and 130 of 2,000 searches missed a true hit.
Up to 240 matches, or 24 × `k`, are to be scored exactly.

**Cause.** The planner compared that limit with the shortest posting list. That list is also longer than the matches for arrays, for names that are not indexed, and after deletes.
A partial index was searched however few rows it had left.

**Fix.** Before an approximate search, the planner [tests a sample](../../crates/index/src/read/match_count.rs) of the candidates. Unless that shows more matches with an error
probability of one in a million, it counts them up to the limit. The sample is evenly spaced, so matches with the same period can mislead it, as can arrays that repeat an element.
Each shard decides for its own rows. The coordinator may still skip shards for a frequent filter.

**Cost.** A filtered search parses the attributes of 7 more rows if most of a long list matches, and otherwise of up to a few hundred matches and the candidates between them.

**Test.** `few_matches_are_scored_exactly_although_the_index_lists_many_candidates`, in `crates/index/tests/engine/rare_searches.rs`.
