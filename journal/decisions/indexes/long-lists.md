# Why a streamed tree scans more than a built one

## Problem

At equal recall, a tree that a load had [trained by areas](bulk-build.md) scanned 1.6 times the entries of a built one, in as many lists.

## Method

`index_benchmark` ran with temporary settings and counters, which were not committed. Cells are the entries in thousands and the lists of a search at recall 0.95, from 2,000 queries.
A single figure is one run, on an overloaded machine. Equal settings differ by up to 10%.

## Cause

| 500,000 text-like rows | Stream | Build |
|---|--:|--:|
| Entries of a list: mean; standard deviation | 159; 92 | 121; 37 |
| Entries of a visited list; the primary ones | 231; 111 | 135; 60 |
| Entries of a list in the tenth with the shortest centroids | 287 | 124 |
| Entries of a visited list, in the youngest and in the oldest areas | 134; 281 to 294 | |

1. **Areas did not split the lists of diffuse rows.** They add seeds of one row to the old lists. Such a row is about twice as far from its neighbors as their mean is, in squared distance, so its seed often gains no member and is dropped.
   In each area that we logged, over a tenth of the new clusters had one row, and the largest hundredth had over 120 instead of 37. That length then counted as the trained size.
2. **Age.** A list doubles between two trainings, and its centroid comes from the rows of the first.

We had suspected secondary entries, the upper layers and outdated placements. Secondary entries are about half of a visited list in both trees. Scanning 46 more groups saved 4%, and placing every row again saved nothing.

## Options

| Change | Text-like, 500,000 | MPNet, 230,000 | CPU µs a text-like row |
|---|---|---|--:|
| None | 18.6 to 20.1; 81 | 7.2; 41 | 48 to 51 |
| A global build | 11.6; 86 | 5.7; 44 | 40 |
| Lists split at 320 entries instead of 448 | 16.8; 85 | | 58 |
| At 256 | 15.1; 93 | 6.9; 45 | 66 |
| New lists of 0.6 times the target size instead of 0.8 | 17.3; 94 | 6.7; 48 | 50 |
| 1.6 rows retrained for each row instead of 1.25 | 17.8; 85 | | 65 |
| Growth measured from at most 1.25 times the target size | 16.2; 89 | | 83 |
| Rows of other areas move into the new lists | 17.7; 76 | | 62 |
| A penalty on short centroids, for the secondary entry | 18.0; 80 | 7.3; 44 | 49 |
| For both entries | 19.7; 90 | 7.6; 45 | 57 |
| New centroids 1.1 times as long | 19.2; 80 | | 59 |
| A balance exponent of 0.08 instead of 0.03 | 19.2; 89 | | 54 |
| An orthogonality weight of 1.5 instead of 3 | 18.7; 82 | | 54 |
| Random seeds for the whole area | 14.8; 115 | | 55 |
| No added seeds: k-means splits each old list above 1.5 times the new size | 13.8; 105 | 6.3; 54 | 50 |
| The same with 4 global iterations instead of 2 | 13.2; 98 | 6.3; 53 | 53 |
| Added seeds, then a split of each cluster above 1.6 times the new size | 13.9; 107 | 6.5; 52 | 53 |
| Above 2.2 times | 14.3; 95 | 7.2; 51 | 49 |
| **That with 4 global iterations** | 14.3 to 14.5; 96 | 6.5 to 7.0; 47 | 53 to 55 |

**Entries overstate the gain,** because shorter lists mean more lists. So each tree was also searched alternately with an unchanged one, in one process, at recall 0.96. Cells end with the median ratio of the times.

| | Text-like, 1M, another seed | MPNet | Topics, 1.5M × 64 |
|---|---|---|---|
| Unchanged | 20.6 to 22.0; 95 to 102 | 7.2 to 7.4; 41 to 45 | 11.9 to 12.6; 69 to 72 |
| **Chosen** | 16.7 to 17.0; 110 to 113; 0.93 | 6.5 to 7.0; 45 to 49; 1.00 | 11.5 to 12.5; 66 to 73; 0.98 |
| Splits above 1.6 times | 15.9; 116; 0.99 | 6.2; 53; 1.01 | |
| No added seeds, and splits above 2.2 times | 16.0 to 16.2; 108 to 113; 0.94 | 6.5; 49; 1.00 | 12.0 to 13.6; 68 to 77; 1.01 |
| A global build | 13.5; 99; 0.85 | 5.7; 44; 0.98 | 11.3; 64 |

The fourth row would have deleted the seeding, but scanned 5% more entries at 64 dimensions. Loading 1M text-like rows took 56 to 58 CPU µs a row, before and after. MPNet took about 6% more, and topics 11%. No server was measured.

## The rest of the gap

What remains is mostly age, which no constant removed at an acceptable cost. One more pass of areas over all rows, after the load, nearly reaches the entries of a build. Times are against the unchanged stream.

| After one pass | Entries; lists | CPU µs a row | Bytes a row |
|---|---|--:|--:|
| Text-like, 500,000 | 12.4; 111, in 0.95 times the time | 34 | 285 instead of 268 |
| Text-like, 1M, with splits above 2 times and 3 iterations | 12.0; 113, in 0.83 times the time | 39 | 284 instead of 261 |
| MPNet | 5.3; 54, in 1.07 times the time | 35 | 286 instead of 267 |

We recommend that pass, which is not built. When growth has ended, `train` would take the areas that have grown since their training, longest lists first, in steps that the scheduler paces. Searches and the watermark continue, as during a load.
It should use the build's list size, which we did not try: these passes sized their lists for further growth, and we suspect that of the extra lists and bytes.
An area's k-means holds the writer for 0.1 to 0.5 s, so it must move to its own thread, as a build's has.
