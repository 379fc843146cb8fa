# Bug 72: rare unfiltered queries after easy traffic had a recall of 0.51 to 0.94

Found by the design review of recall (a model), with queries in random directions.

**Cause.** A class of searches had one effort, chosen for the mean of its samples. Easy traffic lowered it to 0.125.

**Fix.** The calibrator sorts its latest 3,072 samples by two measures of difficulty: the distance of the last hit, and the *contrast*,
which is the distance of the 16th list over that of the tenth hit. It cuts them into strata of 8, 16, 32 and more samples, and each must
reach the recall by itself. A search that lands in a stratum that needs more effort runs again. The hardest stratum, which also stands for everything
beyond the samples, gets the effort of a reference search. Index files carry the efforts in a trailing header field.

**What failed.** Each of these passed the original scripts that were run with it.

| Attempt | Result | Remedy |
|---|---|---|
| The distance alone | 0.73 for off-topic queries, if wide topics have equally distant hits | The contrast |
| Both measures only at the last hit | 0.90 at `k` 20, because that class is sampled at 100 | Such a search also takes the strata for its ten best hits |
| Strata in the index alone | 0.66 at `k` 100 on 8 shards | Shard probing also has classes by the query's distance from its cell |

**Check.** Mixed traffic on real nodes, with 36 kinds of search: on-topic, mixed and off-topic queries, random and topical filters, and `k` of 1, 10, 20
and 100. Each rare kind had under 1.1% of the traffic, and 50 to 500 searches. The table has the lowest mean of a kind, each from
the latest single run of its configuration. Only the `dot` run on one node had the final build.

| Data | One node | 8 shards |
|---|---|---|
| 150,000 × 48, topics of varied width, 4% outliers | `cosine` 0.984, `dot` 0.981, `l2` 0.977 (0.680 with 43d0a14) | `cosine` 0.984, `dot` 0.984, `l2` 0.986 |
| 150,000 × 96, equal topics | `dot` 0.996, `l2` 0.988 | `cosine` 0.987 |
| 64,000 source code comments, all-MiniLM-L6-v2 | `cosine` 0.973, `l2` 0.965 | `cosine` 0.983, `dot` 0.985 |
| The equal topics in a `graph` | `cosine` **0.936** | Not run |

**Not fixed.** That 0.936 is from 200 off-topic searches with an 80% filter. The graph's other 35 kinds passed. It reports no contrast, and adding
one was not tried. In general, a rare kind whose two measures both look ordinary still shares the effort of the others.

**Cost.** One node with 1M × 64 rows, 4,000 searches/s and 2,000 writes/s. Both builds ran side by side, three times for 30 s, on a machine with a load average over 100.

| | Cores | Recall@10 | Search p99, ms |
|---|---|---|---|
| 43d0a14 | 0.45, 0.58, 0.62 | 0.961 to 0.965 | 19, 22, 8 |
| With strata | 0.57, 0.82, 0.84 | 0.979 to 0.981 | 37, 50, 12 |

That is 26% to 41% more CPU for the process, and the second run missed the 50 ms limit. The new builds also had that day's other fixes. A full replica share
overloaded both builds on this machine, and was [measured later](../decisions/system/correctness-cost-0.3.md).

**Tests.**

| Test | Recall without the fix |
|---|---|
| `off_topic_queries_keep_their_recall_after_easy_traffic_and_a_restart` | 0.88 |
| `off_topic_queries_keep_their_recall_although_wide_topics_have_equally_distant_hits` | 0.76 without the contrast |
| `off_topic_queries_do_not_inherit_the_limit_of_the_others` | 0.71 |
