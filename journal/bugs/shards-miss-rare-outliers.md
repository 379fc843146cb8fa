# Bug: searches over shards miss rare outliers

Status: fixed

This is the case of [changed-queries-miss-rare-outliers.md](changed-queries-miss-rare-outliers.md) on 4 shards, which its fix does not cover.

| Recall of 5,000 searches | 779815f | With the index of outliers | The same without shards |
|---|---|---|---|
| `k` 1 | 0.788 | 0.809; 0.51 for the first 1,000, and 0.92 for the last | 1.000 |
| `--top-10` | 0.933 | 0.940 | 0.991 |

**Cause.** No centroid of the placement is near an outlier, so the coordinator skips its shard.

**Fix.** A query asks every shard if it is 2.4 times as far from its nearest cell as rows are. The two cases then have 1.000 and 0.992.
The cost is that such queries never become cheaper. How often that applies to sentence embeddings was not measured.

**Test.** `tests/known_bugs/fixed/shards_miss_rare_outliers.py`.
