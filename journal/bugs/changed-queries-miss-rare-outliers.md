# Bug: after the queries change at equal distances, searches miss rare outliers

Status: fixed

Found by the tester (a model) of the [rule of predicted misses](../decisions/indexes/predicted-misses.md), in a comparison with 0.3.0.
A collection has 200,000 × 64 rows in 100 topics under `l2`, and 1,000 outliers. For 30 s, each query is a topic plus noise.
Then each is a topic plus an outlier, whose best hit is as distant.

| Recall@1 of the next 5,000 searches | `partitioned` | `graph` |
|---|---|---|
| 0.3.0 | 0.865 | 0.445, with no recovery |
| 4ffc79b | 0.814; 0.66 for the first 2,000 to 3,000 | 0.910; 0.57 for the first 1,000 |

After on-topic queries instead, 0.3.0 has 0.998.

**Cause.** No centroid is near an outlier, so its lists rank behind all lists of the query's topic. Nothing in the search shows the miss,
so a calibration can only learn of it from failed samples.

**Tried.** The rule of predicted misses alone has 0.807, and does not recover.

**Fix.** An [index of outliers](../decisions/indexes/outliers.md) gives 1.000 from the first search on. The graph was removed.

**Test.** `the_first_round_finds_an_outlier_beside_a_large_topic` allows no miss, without any calibration. It replaces the script
`changed_queries_miss_rare_outliers.py` of commit 71583c2.
