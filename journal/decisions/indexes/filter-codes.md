# Filters that no search has used before

This follows [filters.md](filters.md), which left such filters at 3 to 48 times the unfiltered cost.
Figures are from `engine_bench` on 3M × 64 rows, in µs for one search with k = 10, and are single runs on a busy
machine, where an unfiltered search took 78 to 102 µs. [The earlier measurements](../system/earlier-measurements.md#filters-and-catch-up-in-the-index-engine) have the alternating runs.

## Problem and roofline

The earlier entry concluded that no shared structure reaches the target between 0.1% and 6%. That assumed
that a matching row costs a random access: 90 ns for its vector, or 5 to 10 ns for one cache line. But the
attribute index already stores the rows of every equality and every range side by side. A code stored in
the same order is read sequentially. At 18 bytes a row and about 16 GB/s for one core, that is 1.1 ns, and
a budget of 270 µs, less 50 for lookups and exact scores, buys 200,000 rows, or 7%.

| Option | Cost for each matching row | Outcome |
|---|---|---|
| Codes addressed by slot | One random cache line, 5 to 10 ns | Rejected by arithmetic: 1% is already at the budget |
| Look up each match's list in the vector index, and score those in near lists | A random access, plus 5 times the routing | Rejected by arithmetic, and it fails for distant matches |
| Attribute summaries in the vector index's lists | None for an attribute that is independent of the vectors, since every list has matches | Rejected by reasoning |
| Codes in the order of the postings | 1.1 to 1.2 ns, measured | Built |

## Codes beside the postings

A code is a row's offset from the collection's mean, in the format of the partitioned index, so the same
kernel scans it. Each gives a lower bound, 1.7 standard errors below its estimate, and every row whose bound
beats the result is scored exactly. Nothing is skipped by position, so recall needs no calibration and
does not depend on correlation: it was 0.983 or more in every cell.

| Matching | Before, independent | Codes, independent | Codes, query outside the matches |
|---|---|---|---|
| 0.1% | 360–602 | 77 | 47 |
| 0.3% | 844–1,027 | 96 | 66 |
| 1% | 1,922–5,899 | 129 | 115 |
| 3% | 985–1,247 | 223 | 183 |
| 10% | 477–560 | 402 | 422 |

Codes cost 18 bytes for each value, so only attributes that searches filter on get them. Compaction copies
them instead of encoding again, because a row is merged about eight times and its vector can be on disk.

On a quiet machine, in three alternating runs, the cost over that of an unfiltered search changed as follows. This
includes the later steps of this entry.

| Filter | Before | After |
|---|---|---|
| 0.1% | 2.6–3.8 | 0.5–0.6 |
| 1% | 24–29 | 1.2–1.3 |
| 3% | 15–19 | 1.9–2.4 |
| 10% | 7.1–9.1 | 6.3–7.0 |
| 10%, query outside | 82–92 | 5.4–6.8 |
| 30%, query outside | 20–25 | 8.8–11.8 |
| One of 100 teams | 15–24 | 1.0–1.5 |
| One team and 3% of the time | 33–43 | 3.7–4.2 |

At 10% those runs took 2 to 2.9 ns a row instead of 1.2. Two other benchmarks shared the memory then, which may explain
it. At 500,000 × 768, one run gave at most 2.2 times up to 3%, and 3.8 to 4.4 at 10%.

## A bug: tight clusters

The margin assumes independent errors. Rows whose distances from each other are tiny against their distance
from the mean all have the same code, and so the same error. A test with 300 such clusters found a recall of 0.2
in one of them. A floor of 2.5 more standard errors on the limit still failed. We suspect clipped coordinates,
which make the errors heavy-tailed. The floor is now 0.3 times the query's squared distance from the mean, which is below
the result of an ordinary search. Under `dot` there is no such distance, so its margin is 2.5 standard errors
throughout. That was not enough: the same test under `dot` found a recall of 0.7 in one cluster. Its first batch
set a bound that the lower bounds of the other members missed. Their estimates agree, however, whatever their shared error.
So under every metric the limit is now also at least the k-th best estimate among the scored rows, and the test passes
for all three. In an ordinary search that estimate should be below the result already, because selection favors
negative errors. On 500,000 rows at 0.1% to 3%, three alternating runs on a busy machine gave the same recall. The cost
ratios rose by about 0.1, which is near their noise.

## Above 7%

| Attempt | 10% | 30% | 30%, outside |
|---|---|---|---|
| Codes up to about 10%; above, the index with an effort margin of 1.75 | 402 | 389 | 2,713 |
| A margin of 1.25 (recall 0.974 instead of 0.982). Stop once the rejections show that the hits are distant, and scan codes. | 504 (same method; noise) | 349 | 835 |
| A partial index for a *moving* bound, once it is built | 145 | 160 | 242 |

A help desk's time bound moves a little with each search, so no filter repeats, but nearly all of its rows do.
We first meant to round the bounds outward, which needs a scale for each attribute and does not work for
dates in strings. Instead, filters that differ only in their bounds count together toward a partial index
for one of them. A later filter searches that index, and scans the codes of the difference between the two.
The index need not be a superset, so the bound may move either way.

[filter-columns.md](filter-columns.md) has later work on both misses below.

**The target was still missed** from about 7% to 30% for the first several hundred searches of a range, and for
ranges that keep jumping so far that the budget of partial indexes cannot cover them. There the scan is at
its roofline, and the index needs (1 / share)^0.35 times the lists and 1 / share times the exact scores. The next
step would be to order each 16,000 postings by a coarse cluster and scan only the near clusters. It needs a
calibration of its own, and was not built.

## Conjunctions

The shortest list is scanned, and the other conditions are either tested on the rows' text or turned into
bitmaps. A bitmap is built once the rows that it would have rejected have cost as much.

| Filter | At first | With fewer lookups and a tighter bitmap loop (measured together) |
|---|---|---|
| One agent and 3% of the time | 121 | 86 |
| 20 agents | 266 | 158 |
| One team and 3% of the time | 562 | 326 |

Two broad conditions with a small intersection **miss the target**: 3.5 to 7 times. Their profile is led by
setting bits, at one for each posting of the second condition. A one-byte column of quantile numbers for each
attribute would replace that by one random access for each candidate; it was not built.
