# Bug: a search can miss an own row that the token no longer names

Status: fixed

A developer (a model) [asked](../decisions/system/admitted-limits-0.4.md) whether the limit of 16 rows in P8 has a real effect. One session wrote 316 notes beside 100,000 rows in 100 topics,
and 1.5 s later searched for each with noise, at `k` 10. These are the misses among the 300 older notes, when the note was the true nearest row:

| Notes | One node | 8 neighborhood shards |
|---|---|---|
| Within a topic, any noise | 0 of 1,083 | 0 of 1,087 |
| Outside all topics, noise up to 0.3 of the norm | 0 of 600 | 0 of 600 |
| The same, noise of 0.7 and 1.2 | 0 of 597 | 10 of 300, and 42 of 297 |

None of the 16 named notes was missed.

**Cause.** An older own row is found like any other, and the choice of shards missed it. No cell is near such a row, so its shard is almost arbitrary. The limit on the shards
is calibrated on all `k` hits, of which it is only one. A query asked every shard only from 5.75 times the rows' mean squared distance to their cells.

**Fix.** A query asks every shard from 1.5 times that distance. This holds for any session's rows. P8 still names 16 rows, and the others have the recall of the index, as on one node.

**Measurements.** Shards answered exactly, under `cosine`, with 300 rows outside all topics. Each set had 1,500 queries within topics, and 1,500 each near those rows with noise of 0.7 and 1.2. One run each:

| Data | Ratio | Best hits missed outside the topics | Shards asked outside | Shards asked within |
|---|---|--:|--:|--:|
| 14 sets of 10,000 rows, 16 to 256 dimensions, 8 shards | 5.75 | 81 of 42,000 | 6.9 to 8 | 1.25 to 5.05 |
| | 2 | 12 | 7.3 to 8 | The same |
| | 1.5 | 0 | 7.8 to 8 | Up to 11% more, but 20 to 31% at 16 dimensions |
| | 1.25 | 0 | 7.8 to 8 | Up to 75% more |
| 40,000 × 64 in 200 topics, 64 shards | 5.75 | 9 of 3,000 | 43 | 4.94 |
| | 1.5 | 0 | 64 | 5.35 |

On the rows of the load generator, with 64 shards, the rule changed no search. There even random queries are under the ratio, and miss 4 best hits of 3,000, as before.
Sentence embeddings were not measured.

**Tests.** `queries_outside_all_topics_miss_no_row_outside_them`, and `tests/known_bugs/fixed/older_own_rows_can_be_missed.py`.
