# Grouped searches

## Problem

With several chunks for each ticket, 74% of one customer's top-10 searches had fewer than ten tickets. A grouped search may take twice the CPU of
an ungrouped one at a recall of 0.95, and searches without groups must pay nothing.

## Options

The first two were judged by reading the code, and not built.

| Option | Verdict |
|---|---|
| The collector keyed by group, inside the index search | It reads attributes for every candidate, and changes the inner loop of all searches. The stopping rule was calibrated on rows. With fewer than `k` groups it never has a bound, and scans every row. It cannot fill groups. |
| Repeat with a larger `k` | It ends at 1,000 rows, which one large group fills. |
| **Rounds of ordinary searches, with filters that exclude or select groups** | Chosen. Every round is a calibrated search, the attribute index proves that no further group exists, and shards, text and hybrid searches share one state machine. |

Rounds need groups that a filter can describe. So values compare as in filters, and a row with an array joins the best group that has one of its elements.

`hits` is best first, not group by group, because the API promises that order for every search.

Fused scores of different rounds are not comparable. So each ranking of a hybrid search finds its own groups, all their rows are fused once, and the result is grouped.
Usually the 40 rows of the first round suffice, and the answer is that of grouping an ungrouped hybrid search.

## Measurements

[docs/benchmarks.md](../../../docs/benchmarks.md#grouped-searches) has the current figures. The target holds for the tickets of real text at `group_size` 1 (five runs: 1.3 to 2.3 times, on a loaded machine). It is missed when groups consist of
nearest neighbors, and at `group_size` 3. Shards were not timed.

| Finding | Evidence |
|---|---|
| The first version always excluded the known groups, and that was the costliest step | On MPNet, a search for 20 rows took about 0.55 ms, for 80 rows 0.85 ms, and for 20 rows with `$nin` 3 ms. |
| A longer round without a filter comes first, up to 20 rows a group | Groups of 4 fell from 1.1–1.25 ms to 0.66–0.76 ms, and groups of 20 from 1.5–1.9 ms to 0.9–1.0 ms. |
| Most of the rest is the first round | On MPNet, `k` = 15 already costs about 1.8 times `k` = 10. A third of the searches in groups of 20 need over 20 rows, and 1% over 100. |

A longer round repeats the work of the first. Resuming the index search instead would save that.

## Under the rule of predicted misses

`groups.py` ran again on one node, with five alternating runs at a load average of 120 to 440. Cells have the median and the range of each run's ratio to its ungrouped search.

| Rows and groups | Without groups | `group_size` 1 | `group_size` 3 | Lowest recall |
|---|---|---|---|---|
| 20,647 changelog chunks, by entry | 193 to 301 µs | 1.7 (1.4 to 1.9) | **2.9** (2.4 to 3.4) | 1.000 |
| 99,000 MPNet rows, groups of 4 | 317 to 543 µs | 1.7 (1.7 to 2.7) | **2.4** (2.3 to 3.8) | 0.982 |
| The same, groups of 20 | 327 to 650 µs | **2.3** (1.9 to 3.6) | **3.4** (2.9 to 6.1) | 0.977 |

The grouped times vary by about 20%, so the wide ranges come from the ungrouped ones. At `group_size` 3 a search also returns up to three times the hits.
In a profile of the first row, `finish_round` had 0.5% of the samples, and the kernels and prefetches of the index the most. Cheaper bookkeeping therefore cannot close the gap, and nothing was changed.

A collection without text or groups was profiled under upserts and searches. Of 48,051 samples, 14 were in the code of these features, all in the test at the start of `rank_groups`.
It has no text index. With `text_attributes`, 14% of the samples were there. In three alternating runs on 50,000 rows of 64 dimensions, an upsert cost
31 to 37 µs without them and 48 to 58 µs with them, and a vector search 208 to 297 µs and 208 to 242 µs.
