# A vector index for each tenant

## Problem

A tenant's search was a filtered search of one global index. Codes beside the postings and partial indexes made it affordable, but each row was then indexed up to three times.
With 1M × 768 rows in 1,000 tenants, the vector and attribute indexes took 477 bytes a row instead of 290, and the partial indexes were [not saved](filter-images.md).

## Design

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Small tenants | A list up to 64 rows, then flat codes | A partitioned index for each took 508 bytes a row in the prototype. |
| Their centroid | One for each tenant, without rows of over 4 times the median norm | One for the collection: a tenant of huge or distant vectors would raise the cost of all others, and a drift would need all rows encoded again. Reasoned, not built. |
| Growth | A second structure is filled in steps, while the first serves | Converting within the batch that crosses the limit: equal tenants cross it together, and the watermark would wait for all. Reasoned. |
| A build | List all rows by tenant, then build each structure once | Inserting in slot order would build a large tenant as a list, as flat codes and as a growing tree. The price is that vectors are not read in file order. |
| Calibration | One stopping model, sampled from all trees | One for each tree needs 256 samples, each as costly as 300 insertions. |
| Files | Sections of many tenants in one part | A part for each tree would be thousands of flushes in each save. |
| A search of all tenants | Each tree finds its own k hits | A shared distance bound is cheaper, but the misses that the rule allows add up over the trees. Reasoned. |

## The engine alone

`tenant_bench` on 2 or 3 cores, with the row files in memory. Tenants have Zipf sizes, and a search picks one in proportion to its rows. *Plain* is the same build without `tenant_attribute`.
Other work overloaded the machine, so equal runs differed by up to 1.5 times. Cells list all runs, which did not strictly alternate. An overwrite counts all background threads.
The second run with 1,000 tenants had lists of up to 240 rows.

| Rows | Collection | Search µs | Recall | Overwrite µs | Bytes a row, vectors + attributes | Load, CPU µs a row |
|---|---|--:|--:|--:|--:|--:|
| Text-like, 1M × 768, 1,000 tenants | Plain | 354 | 0.996 | 75 | 367 + 110 | 123 |
| | Tenants | 136; 162 | 0.995; 0.992 | 28; 30 | 206 + 12 | 48; 49 |
| The same, 100,000 tenants | Tenants | 94 | 0.996 | 22 | 132 + 15 | 30 |
| Topics, 3M × 64, 1,000 tenants | Plain | 194 | 0.991 | 26 | 87 + 31 | 26 |
| | Tenants | 84 | 0.985 | 18 | 62 + 12 | 10 |
| MPNet, 230,000, 100 tenants divided by topic | Plain | 143 | 0.998 | 61 | 474 + 110 | 96 |
| | Tenants | 157 | 0.996 | 22 | 203 + 12 | 18, before the conversions ended |

The gain of a search comes from the large tenants. Up to 10,000 rows, both scan the same kind of codes. So the real rows, with few large tenants, gained nothing there.

**The mean memory is low because most rows have flat codes.** A tree takes the 280 bytes of a global index and 20 for its slot maps. A collection whose tenants are all large therefore misses the target of 278.

### What each choice gained

| Tenant's rows | A list up to 240 rows: µs, rows scored | Up to 64 (chosen) | The same with 2-bit codes |
|---|--:|--:|--:|
| 145 to 240 | 199, 187 | With the next row | With the next row |
| Up to 1,000 | 62, 31 | 53, 30 | 47 to 56, 21 |
| 1,000 to 4,000 | 97, 45 | 63, 45 | 106 to 133, 35 |
| 4,000 to 10,000 | 163, 55 | 95, 56 | 263, 38 |
| A tree of 10,000 to 33,000 | 188, 37 | 196, 38 | 176 to 254, 37 |
| Bytes a row | 198 | 206 | 268 to 283 |

- **Scoring a row takes 1 µs,** four times what we had assumed. So the lists that matched the 240 rows which a filter scores exactly were the slowest structure.
- **We expected 2-bit codes to halve the rows scored.** They saved a quarter to a third, and the longer scan cost more. They might pay when the vectors are on disk, which was not measured.

### What is worse

| Search of 1M × 768 rows, µs | Plain | Tenants |
|---|--:|--:|
| A tenant of over 33,000 rows, and a range that keeps 50% | 646 to 940 | 342 to 364 |
| 10% | 2,607 | 1,057 |
| 2% | 261 | **2,513** |
| 0.2% | 118 | **679** |
| No tenant, among 1,000 | 275 | **47,000**, with lists of up to 240 rows |
| No tenant, among 100,000 | | **259,000** |

A narrow range had its own codes in the plain collection. Now its matches are listed and scored exactly. A search without a tenant scores every listed row, which is 37% of the rows among 100,000 tenants.

## In the server

One node on 3 cores has 1M text rows, with its files in memory. Release 0.4.0 gets a plain filter. All figures in this entry precede the learned subspace of the partitioned index.
CPU is that of the whole process, at 3,000 searches/s or at 7,200 writes/s, for 8 s. The versions ran consecutively only once; the earlier runs shared a busier machine.

| | 0.4.0, 1,000 tenants | Now | 0.4.0, 100,000 tenants | Now |
|---|--:|--:|--:|--:|
| µs a search, in the earlier runs | 780; 795 | 358 | 613; 618 | 268 |
| µs a search, in the consecutive runs | 402 | 254 | 263 | 240 |
| µs a write, in the earlier runs | 259 | 104 | 218 | 96 |
| µs a write, in the consecutive runs | 114 | 87 | 111 | 79 |
| Bytes a row, vectors + attributes | 410 + 144 | 192 + 42 | 346 + 146 | 125 + 44 |
| Load, rows/s | 8,600 | 34,600 | 8,100 | 32,900 |
| Failed or late among 4,000 searches in the 4 s after a restart | 3,933; 3,948 | 3; 2; 1 | 2,799; 2,627 | 1; 2; 1 |
| p99 of the first second, ms | 2,601; 2,860 | 5; 5; 8 | 1,115; 1,141 | 4; 4; 4 |

**The targets of 0.5 times the CPU of a search and 0.7 times that of a write were missed.** The consecutive runs gave 0.63 and 0.91 for a search, and 0.76 and 0.71 for a write.
The earlier runs would meet them, but 0.4.0 then had only 20 s of searches to build its partial indexes, instead of 70 s. The engine takes about half of a search, so the rest of the server limits the gain.
Recall was 0.993 or more in all runs. On two shards with 200,000 × 64 rows in 20 tenants, it was 0.998, with no failure.

**Queries of pure noise overload the node.** At 1,000 Gaussian queries a second, 20% to 64% failed, after a restart and without one. [The bug](../../bugs/noise-queries-are-slow-in-large-tenants.md) has the cause.
Release 0.4.0 was overloaded by them after a restart too, and was not tried later. The restarts above use mixtures of two stored rows.

## With learned subspaces

One calibration covers trees with and without a [subspace](projected-codes.md). `tenant_bench --base` ran once for each column on 228,000 MPNet rows. Cells have the recall after the load, and after 100,000 overwrites and a restart.

| Tenant's rows | 20 tenants | 100, divided by topic |
|---|---|---|
| 4,000 to 10,000, with flat codes | 0.997; 0.997 | 0.996; 0.997 |
| 10,000 to 16,384, without a subspace | 0.997; 0.991 | 0.998; 0.993 |
| 16,384 to 33,000 | 0.997; 0.990 | 0.995; 0.989 |
| More | 0.997; 0.986 | 0.993; 0.985 |
| The same, for 100 hits | 1.000; 0.993 | 0.995; 0.994 |

None of the 500 searches of a cell, or 250 for 100 hits, had a recall under 0.5. After the load, filtered searches had 0.993 or more, and each of 45,600 rows was found by its own vector.
A tree with a subspace scored 30 to 57 rows, where one for a whole collection scores about 22. That was not investigated.

## Partial indexes of other collections

They stay. In the plain runs, searches in tenants of over 33,000 rows took 1.6 to 1.8 times as long right after a restart, with codes alone, as with partial indexes: 702 against 416 µs at 768 dimensions, 428 against 233 at 64, and
374 against 232 on the real rows. The whole mix took 1.1 to 1.5 times as long, though its first searches also faulted pages in. They cost about 90 to 210 bytes a row at 768 dimensions, and 10 to 20 at 64.
A collection that declares its tenants no longer needs them. Moving ranges and other large subsets have no such declaration, and were not measured, so these runs do not justify a removal.

## Open

- The header holds the state of every tree, and each save rewrites it. A subspace adds 200 KB to that state at 768 dimensions.
- A load decodes all sections before it fills the structures, so it briefly holds the image in memory.
- A tenant's conversion lists and sorts its rows in one step, which would take seconds for tens of millions.
- Nothing was measured with the vectors on disk, or beyond 3M rows.
