# The partitioned index

Status: superseded in part by [trained-lists.md](trained-lists.md)

[trained-lists.md](trained-lists.md) supersedes the list storage, the scan and the maintenance described here.

## Problem

A replica share is 12,500 searches, 22,500 inserts and 22,500 removals a second. A graph insert costs
over 100 µs, so the graph alone needs more than 3 cores. The budget for the whole index is about 0.7
core: 40 µs a search and 6 µs a write.

This entry covers the structure and its maintenance. [partitioned-search.md](partitioned-search.md)
covers the search, and explains how the figures were taken. *Entries* is the number of row entries
that a search scans at the stated recall@10.

## Insert roofline

An insert at 3M × 64 scores about 1,300 centroid entries in 15 lists: 80 blocks of 12 cycles, or
0.35 µs at 2.8 GHz, on 700 cache lines. At 1.4 ns a line from L3 that is 1 µs. It then reads about 30
lines of centroids and writes 18 lines from DRAM, at 4 to 7 ns each: 0.3 µs. So the floor is near
1.5 µs without maintenance. We measure 4.4 to 5.4 µs before the first new centroids are due. The
difference is per-list work that does not vectorize: preparing the query against each centroid,
selection, and mispredicted loop exits.

In a steady state an insert takes 10 to 11 µs, so a write of the reference mix takes about 8 and misses
its budget of 6. Routing is 49% of the profile (centroid scans 20%), choosing the two lists 16%, fetching
and rotating vectors 10%, and rebuilding and writing lists the rest. The settings below that reach the
budget make searches dearer by about as much, so we kept the lower search time.

## Structure

| Question | Options | Choice |
|---|---|---|
| Routing | A centroid graph; a tree of lists | The tree. Its scans are sequential, and every layer shares one implementation of split, merge and reassignment. The graph was not built: finding 100 of 30,000 centroids takes about 1,500 random distances by estimate, which cost more than the whole tree descent. |
| List storage | Size classes; one fixed size | Fixed. A list's address is its number times a stride, and nothing is ever copied to grow. Lists are about 75% full. |
| Readers | A read-write lock; a sequence lock; grace periods | Grace periods. With either lock, a descheduled writer or one slow filtered search stalls all readers. A moved row exists in both places until older searches end, and the reranker ignores the duplicate. |
| Removal | Move the last entry into the gap; leave a vacancy | A vacancy, which the next insert reuses. Moving an entry could hide it from a search in progress. A removal costs 0.3 µs. |
| Centroids | float32; int8; 16-bit integers | 16-bit. Int8 cannot separate tight clusters far from the origin, and float32 doubles a list's header. |
| Saved form | Codes; only centroids and slots | Centroids and slots. Loading encodes the rows again at 1.0 to 1.7 µs a row, against 11 µs for a build, and the file survives changes to the codes. |

## Maintenance

A full list splits by 2-means, and a list below a third of its capacity is dissolved. A list whose
rows have mostly been replaced gets a new centroid. After any of these, rows that ended up farther
from their centroid look for better lists (*departures*), and the new centroid is used as a query to
find rows that it suits better (*arrivals*).

Without departures and arrivals, a build of 3M rows needed 29,100 entries at recall 0.95, against
21,600 with them.

Each row below changes one setting. The data is 1M × 64 after 1.5 turnovers, at recall 0.96. All
variants ran at the same time on a loaded machine, so compare the times only with each other. Builds
differ from each other by about 3% in entries.

| Change | Insert µs | Entries |
|---|---|---|
| None: new centroid after 1 turnover of the list, departures above 1.01 times the old distance | 11.9 | 13,000 |
| Never recompute centroids | 8.1 | 14,600 |
| No departures | 9.1 | 13,400 |
| Departures above 1.1 | 9.3 | 12,900 |
| Departures above 1.1, new centroid after 0.5 turnover | 12.5 | 12,100 |
| Arrivals from 2 neighbors instead of 32 | 11.5 | 12,900, with 7% more lists |
| Insert scans 5 groups instead of 10 | 11.1 | 12,900 |
| Insert chooses among 8 lists instead of 16 | 11.3 | 12,600 |
| Lists of 128 entries instead of 256 | 15.4 | 8,900, with 27% more centroid entries |

Most of these are close to a tie, because a microsecond of insert costs as much as 1.8 µs of search.
The clear gain was to stop reassigning rows that had barely moved: departures fell from 0.40 to 0.02
for each insert. We guessed that more frequent centroids would be cheap. They are not: a rebuild
costs about 1 µs for each entry, spread over many small steps, of which fetching float32 vectors
(11%) is the largest.

## Drifting topics

After ten turnovers of 3M rows, with each topic replaced every three turnovers, recall matched a fresh
build but memory was 108 bytes a row against 83. The lists of fading topics lingered until they were
an eighth full. On 400,000 rows after seven turnovers, where a fresh build has 83 bytes a row and
needs about 12,300 entries:

| Merge a list below | Bytes a row | Entries | Lists scanned |
|---|---|---|---|
| 12.5% | 103 | 11,000 | 87 |
| 12.5%, and rebuild lists with many vacancies | 103 | 10,700 | 86 |
| 25% | 94 | 10,900 | 78 |
| 35% | 91 | 10,800 | 76 |
| 42% | 92 | 11,400 | 79 |

We merge at a third, and a split leaves at least 38% on each side. We had expected vacancies to be
the cost; compacting them gained nothing measurable, so it was dropped. The 3M-row run now ends at 94
bytes a row.

Its search cost could not be compared with a fresh build's at first: consecutive measurements gave ratios from 1.03
to 1.26 at 3M rows, and from 0.83 to 1.52 at 600,000. Alternating the two indexes every 250 searches gave 0.95 to 0.97
at 500,000 rows. At 3M rows, after 11 turnovers, it gave 1.06 to 1.08, with 92 bytes a row against 81.

## Two entries for each row

A search misses a row's list when the row's residual points towards the query. A second entry in a
list with a nearly orthogonal residual (the SOAR loss) covers that case. We first simulated it on the
lists of a built index. The figures are entries, and in brackets lists, at recall 0.95 with exact routing.

| Copies | Synthetic 3M × 64 | MiniLM 300k × 384 | Synthetic 1M × 768 |
|---|---|---|---|
| 1 | 16,800 (168) | 21,200 (225) | 7,000 (70) |
| 2, second nearest list | 14,000 (70) | 21,100 (112) | 9,000 (45) |
| 2, penalty weight 1 | 12,600 (63) | 11,500 (61) | 7,600 (38) |
| 3, penalty weight 1 | 12,900 (43) | 10,700 (38) | 7,800 (26) |

Two copies nearly halve the work on real embeddings, and fewer lists make routing more forgiving. In
the index itself, entries fell from 28,000 to 17,400, and memory rose from 44 to 74 bytes a row.

| Variation | Result |
|---|---|
| Penalty weight 1.2 and 16 lists to choose from, instead of 0.6 and 8 | 15% fewer entries on MiniLM, 11% more at 64 dimensions. The weight now grows with the dimension. |
| Centroids from primary rows, with secondary rows weighted 0.1 | 5% and 6% fewer entries. A weight of 0.01 saves 4% more under churn. Kept, at 0.02. |
| No second entry when its loss exceeds 1.5 times the first | 10% and 17% more entries; at 1.3 times, 63% more. We expected these entries to be nearly useless. Dropped. |
| Two entries for centroids too (commit f5fd46a) | The same cache lines for a search, but 1,710 instead of 1,190 centroid entries for an insert. Removed in 17988f2. |

## List size

At 3M × 64 and recall 0.96:

| Capacity | Entries | Lists | Centroid entries | Centroid entries for an insert |
|---|---|---|---|---|
| 256 | 19,400 | 93 | 3,500 | 1,140 |
| 192 | 16,600 | 106 | 3,900 | 1,300 |
| 128 | 14,000 | 136 | 4,900 | 1,610 |
| 96 | 12,600 | 163 | 5,800 | 1,930 |

Total cache lines are within 7% of each other. We chose 192: it moves traffic from DRAM to cache
without making inserts much dearer.

## Dot products with widely varying norms

A long row that shares a list with short rows hides behind their centroid. On 1M × 64 rows with
log-normal norms, recall stalled even at six times the normal effort: 0.945 at σ = 0.3, 0.90 at σ = 1
and 0.83 at σ = 2.5. Adding each list's radius to its score did not help, because the lists had
already left the beam.

Now a list holds rows of one *band* of norms, a factor of √2 wide, and the bands compete in one
descent with a bonus proportional to their norm. Recall 0.95 then took 13,700, 9,400 and under 900
entries, with a bonus of 0.3. With 0.1 recall stalled again, and with 0.5 narrow distributions cost up
to twice as much, so we use 0.4. One index for each band would have needed a table of row locations
for each band.

## Finding a row by its own vector

The contract asks for 99.99%. The tree alone missed 5 of 50,000 rows, and 3 of 5,000 beside a mass of
identical vectors, whose lists crowd the beam. More effort for every search would be costly and
would still guarantee nothing. A hash table from vector to slot, of about 10 bytes a row, now covers
these cases. It may drop about 1% of rows, since both methods must fail for a row to be missed. With it,
none of 300,000 rows was missed at half the normal effort.
