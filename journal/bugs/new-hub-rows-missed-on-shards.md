# Bug: on shards, searches missed new rows that are hits for many queries

Status: fixed

Found by an independent tester of release 0.3.0 (a model). After 200 new rows, the next 1,000 searches had a recall of 0.57 to 0.84. The rows were
long under `dot`, near zero under `l2`, or near the mean under `cosine`. At `k` 1, a single row was enough.

**Cause.** Such a row is a hit for the queries of every shard, but was stored in at most three. Searches skipped those until enough samples had missed it.

**Fix.** [Every shard stores it](../decisions/shards/hub-rows.md), from cluster version 4. Within a minute of that, the planner starts to replace older placements.
It first did so at once, which discarded the stored copies before `a_shard_map_keeps_its_layout_and_deletes_reach_the_stored_copies` could test them.

| Real processes, 6 shards, 200 new rows | 0.3.0 | Fixed | After a rolling upgrade |
|---|--:|--:|--:|
| `dot`, 20,000 × 64 | 0.885 | 0.998 | 0.998 |
| `l2`, 20,000 × 256 | 0.625 | 0.987 | 0.983 |
| `cosine`, 20,000 × 768 | 0.456 | 0.971 | 0.971 |

**Tests.** Six in `crates/shard/src/placement/tests/varied_norms.rs`, which all fail without the fix, and `every_shard_stores_new_hubs_after_an_upgrade`.
