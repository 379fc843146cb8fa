# Bug: a search can miss an own row that the token no longer names

Status: open

A developer (a model) [asked](../decisions/system/admitted-limits-0.4.md) whether the limit of 16 rows in P8 has a real effect. One session wrote 316 notes beside 100,000 rows in 100 topics,
and 1.5 s later searched for each with noise, at `k` 10. These are the misses among the 300 older notes, when the note was the true nearest row:

| Notes | One node | 8 neighborhood shards |
|---|---|---|
| Within a topic, any noise | 0 of 1,083 | 0 of 1,087 |
| Outside all topics, noise up to 0.3 of the norm | 0 of 600 | 0 of 600 |
| The same, noise of 0.7 and 1.2 | 0 of 597 | 10 of 300, and 42 of 297 |

None of the 16 named notes was missed.

**Cause.** An older own row is found like any other, with the recall of the index and of the choice of shards.

**Not fixed.** No change was built. A token has at most 512 bytes, a row does not record its session, and a session can write any number of rows. Scoring all rows since its first write
would turn the searches of a long session into exact scans. A longer token would only move the limit. A search with `exact`, or with a filter that up to 240 rows match, misses none.

**Test.** `tests/known_bugs/timing_dependent/older_own_rows_can_be_missed.py`, as an expected failure.
