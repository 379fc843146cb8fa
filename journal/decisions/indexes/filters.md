# Filters

Figures are from `engine_bench filters` on 3M × 64 rows: CPU µs for one search with k = 10, parsing
included. Ranges span three runs on an otherwise idle AMD EPYC VM. "Busy" marks a single run on a shared
machine, where only ratios mean much.

## Problem

Filters have no schema, and must keep recall at 0.95 at every selectivity for at most 3 times the
unfiltered cost (93 to 122 µs in these runs). The attribute index may cost about 1 µs a write and 40 bytes a row.

## The attribute index

| Option | Why not |
|---|---|
| A column for each attribute | Finding 30 of 3M rows reads 12 MB, about 600 µs |
| A bitmap for each value | A timestamp has as many values as rows, and each write changes shared bitmaps |
| Sorted (64-bit key, slot) pairs | A hash has no order and a prefix is not selective, so strings need both |

Those were rejected by arithmetic. We built immutable sorted runs of order-preserving terms, merged in the
background. A comparison is one slice of slots in each run. The index returns only a superset, and the
filter is always evaluated on the row's text, so long strings and huge arrays can be indexed coarsely.

- Negations are pushed down to term ranges, and one *shape* term for each row finds missing attributes.
  So `{"status": {"$ne": "closed"}}` is as selective as its result.
- The two halves of `{"$gte": a, "$lt": b}` can each match half of all rows. They are intersected as term
  ranges, unless the attribute has ever held an array, where different elements may satisfy each half.

With two attributes that are unique for each row and one with 100 values, it takes 49 to 50 bytes a row, so
it misses the 40. A unique value costs about 20 bytes and a common one 4.

| Compaction | CPU for each overwrite |
|---|---|
| A heap of byte strings; rewrite a run at 20% removed | 3.1 µs (busy; may include merges left from the load) |
| 128-bit keys with fixed-size copies, a sorted array of cursors; rewrite at 25% | 0.9 to 1.2 µs |

Those changes were measured only together. Building the runs is extra, so the total is above the 1 µs aim.

## Roofline for a filter that is new in each search

Scoring a scattered row took about 90 ns, against 19 ns when it is in cache. We had expected 17 ns, from five
cache lines at 19 GB/s. A profile of unfiltered searches puts the stall in the prefetch instructions
themselves. Neither a deeper prefetch nor sorted slots helps (busy, variants interleaved, two runs):

| Matching rows | Prefetch 12 ahead | 4 ahead | 32 ahead | 12 ahead, sorted |
|---|---|---|---|---|
| 3,000 | 334, 417 | 385, 436 | 327, 407 | 421, 513 |
| 30,000 | 2,803, 3,490 | 3,287, 3,768 | 2,701, 3,251 | 2,777, 3,490 |

That suggests a limit on page walks in a virtual machine, two for each row, but we did not confirm it. So a
budget of 300 µs buys an exact scan of 3,000 rows, or 0.1%. From the other side, the 10 nearest of a share
*f* lie among the nearest 10/*f* rows, and the index's work grows with about the 0.4th power of that rank:
3 times at *f* = 6% before any margin. Between the two, no method on shared structures reaches the target.

## Attempts

| Matching | Exact scan | Index with a bitmap | Index, testing candidates | Partial index |
|---|---|---|---|---|
| 0.001% | 21–32 | | | |
| 0.01% | 73–102 | | | |
| 0.1% | 360–602 | | | 33–49 |
| 0.3% | 844–1,027 | | | 49–74 |
| 1% | 1,922–5,899 | 2,795 (busy) | | 66–96 |
| 3% | | 985–1,247 | | 87–129 |
| 10% | | | 477–560 | 86–162 |
| 30% | | | 250–304 | 155–178 |
| 90% | | | 139–163 | |

A **partial index** holds only the rows that match one filter. It meets the target at every selectivity, with
recall from 0.981 to 0.998, and at 32 to 227 µs when the queries lie outside the matching region. It costs
a build, so it is created once a filter has been used 16 times plus once for each 500 matches. A temporary
attribute index of each batch routes rows to the partial indexes, so a write does not test every filter.

We considered caching a bitmap or packed codes for each filter instead. A bitmap leaves the index's work
unchanged, and a scan of packed codes exceeds the budget at about 3%.

**The target is missed for filters from 0.1% to 10% that never repeat,** and for new filters whose matches
are all far from the query. The commonest such filter is an equality plus a moving time bound, so the
equality alone gets a partial index. [filter-codes.md](filter-codes.md) later closed most of this gap.

## Recall for queries outside the matching region

The effort is calibrated without a filter. With a margin of 1.75, new filters that select one side of the
space, queried from the other, fell short:

| Matching | Margin 1.75 | Margin 3 with a bitmap; else repeat at 2.5 times after many rejections (busy) |
|---|---|---|
| 3% | 0.945–0.965 | 0.970 |
| 10% | 0.938–0.955 | 0.983 |
| 30% | 0.944–0.959 | 0.982 |
| 90% | 0.964–0.966 | 0.975 |

A flat margin of 2.5 also passed, but charges every filter. The reranker counts the rows that it rejects.
Four times more than the selectivity explains means that the hits are far away, and only then does the search
run again. Those searches cost 3.6 to 5.3 times as much as an uncorrelated one. The same rule covers a query
whose 1,000 nearest rows were just deleted, where a test had measured 0.94 on 5 queries.

## The limit on conditions

The first limit was 20,000 conditions. Delete by filter evaluates a filter on every row while the log waits,
so the limit is now 1,024, counted after an `$or` of equalities has become one list.
