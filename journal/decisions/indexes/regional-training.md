# Training one region at a time

Status: superseded in part by [bulk-build.md](bulk-build.md)

This replaces the generations and the float32 centroids of [trained-lists.md](trained-lists.md).

## Problem

At each power of two, the index built a second copy of itself. That doubled its memory, so a machine for 200M × 768 rows would stop loading
near 140M. A load of 70M rows timed a write out. Grouping the centroids was quadratic and ran on one thread. Centroids took up to 87 of
340 bytes a row, and a location could name only 2^23 lists.

## Method

`index_benchmark` built each index. Temporary code then found the least fixed number of lists that holds 95% of the ten nearest rows, which
depends on no stopping rule. Cells give those *lists*, their *entries* in thousands, and the *KB* that routing and scanning them reads.
Equal settings differ by about 4% between builds, and each cell is one build. The machine was overloaded, so CPU times differ by up to 1.5 times.

*Topics* is the reference generator at 64 dimensions, and *text* the text-like one at 768. The sizes are midway between two generations.

## Options

| Design | Topics, 750,000 | Text, 370,000 |
|---|---|---|
| Generations | 49; 9.6; 283 | 63; 12.3; 981 |
| Only split lists at 160 entries, recenter them, and move the affected rows | 95; 12.4; 413 | 104; 13.2; 1,120 |
| That with three iterations on each split | 79; 10.4; 351 | 94; 11.9; 1,028 |
| That without the iterations, but placing every member anew | 74; 9.8; 332 | |
| K-means on the rows of a group, then placing them anew | 57; 10.4; 311 | 78; 12.4; 999 |

We hoped that splits would do, since that would have deleted all training. Two centroids at a time cannot untangle topics.

Training a whole level-2 list at once would place each row once instead of 1.5 times. It was not built: for seconds, half of the lists near a query would
be nearly empty.

## Result

| Data | Generations | Regions |
|---|---|---|
| Topics, 750,000, with 6,000 queries | 52; 10.2; 298 | 50; 10.3; 300 |
| Loaded cluster by cluster | 58; 11.5; 334 | 60; 12.3; 354 |
| After 2 turnovers | 55; 10.8; 312 | 55; 11.1; 322 |
| The same with drift | 89; 19.7; 531 | 90; 17.1; 484 |
| Topics, 3M, after 1.5 turnovers | 67; 13.2; 438 | 67; 14.4; 450 |
| Text, 370,000 | 63; 12.3; 981 | 69; 11.8; 943 |
| MPNet, 146,000, right after a generation | 36; 4.4; 417 | 34; 5.1; 449 |

So quality is about equal, and slightly worse on topics. The KB count int8 centroids on both sides; generations read 3 KB more for each list at 768 dimensions.
On MPNet, the index fell from 379 to 283 bytes a row. Exact routing would save only a tenth of its entries at that size.

**The price is the load.** It takes 1.3 to 2 times the CPU, because a row is placed again for each of its two regions, and k-means also reads secondary rows.
Under drift, an insert took 14 µs instead of 6. A run with 20M rows took 230 µs and 274 bytes a row, and 8.7 cores for a share.
There, clustering a region in one step took up to 500 ms. It now advances by two lists or one iteration.

## Each change by itself

| Change | KB | Kept |
|---|---|---|
| Secondary rows join k-means, and each row may stay with its list outside the region | Topics 3% fewer, 66,000 MPNet rows 6% fewer, text 7% more | Yes |
| Afterwards, move rows from other regions into the new lists | 2% fewer, with 8% fewer centroids | Yes |
| Hartigan's weights | Text 2% fewer, and a twentieth of the splits | Yes |
| A penalty of size^0.03 | Text 7% fewer; none on topics | Yes |
| Centroids by the number of primary rows, not of entries | Text 5% fewer | Yes |
| 20 iterations instead of 8 | 2% to 3% fewer; MPNet 7% | 12 |
| Annealing | At most 2% fewer | No |
| Retraining at 1.4 times the size instead of 1.8 | 6% fewer, for 1.7 times the placements | No |
| Secondary entries choose only among 16 lists near their old one | 8% to 17% more, for 15% less CPU | No |
| Placing a row by a vector 0.8 or 1.4 times as long | Equal to 18% more | No |
| Groups of 24 lists instead of 36, at 3M topic rows | 15% more: small regions give worse centroids | No |
| Groups of 14, 24 and 62 lists, at 3M text rows | 1,737, 1,525 and 1,480 | 24 to 48 |

**K-means starts from the old lists.** Random seeds were as good on both generators. But on 15,000 unrelated clusters of 25 rows, they lowered recall from 0.998 to 0.975:
a search finds a row through the groups that placed it, and new seeds change all groups. Starting from the old clusters gave 0.998 again.

**Growth.** The result above retrained a region at twice its size. Between two small clusters, 18 and 23 of 12,000 searches then had a recall under 0.5, with
AVX-512 and AVX2, where 24 are allowed. At 1.8 times the size they were 10 and 13, and at 1.7 times 14 and 11. We use 1.8.

**Drift.** A region samples four lists after 0.6 turnovers, where each list used to test itself. Without drift, an insert now reads 1.1 to 1.3 vectors instead of 2.1.
A threshold of 2 instead of 2.7 saved 2% of the bytes under drift, and doubled the retraining.

## Memory

A centroid can be any point, as long as residuals are measured from it. So it is rounded to int8 before the entries are encoded, and the int8 copy is then exact. Only a list
with a row very near its centroid keeps float32. That takes 776 bytes a list instead of 3,848 at 768 dimensions, and a scan reads as much less.

Generations also returned the memory of deleted rows. Now a sweep moves lists to the start of each array and frees the end. The arrays by slot grow in chunks,
and the table of exact matches is copied a little with each insert.

## Not done

- Larger regions gave better centroids, and smaller groups cheaper routing. A region of several groups could have both.
- PCA before the rotation was not tried.
