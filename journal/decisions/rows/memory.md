# The memory of a whole node

## Problem

The target is 600 bytes a row at 64 dimensions, everything included. One replica with 3M rows took 599 and
605 after 130 to 150 s of 30,000 writes/s, and replicas with more threads took up to 651.

## Where it went

Mapped arrays (vectors, timestamps, lists and hash tables) were 1,090 MiB, as the arithmetic says. The
allocator's arena was resident with 615 MiB, but a counting allocator found only 362 MiB alive in it:

| Blocks | MiB |
|---|---|
| Ids and attributes, 64 bytes each | 183 |
| Above 1 MiB: attribute runs and the indexes' arrays | 94 |
| 16 to 64 KiB: mostly deduplication buckets | 52 |
| All others | 33 |

So the floor of this design is about 510 bytes a row, and 250 MiB were the allocator's. mimalloc serves each size
class from pages that belong to one thread: 512 KiB for blocks above 10 KiB, and 4 MiB above 84 KiB. Request
and compaction buffers visit dozens of these classes on every thread. Huge pages make such a page resident
at its first use, and a thread that goes idle keeps it. The waste grows with the cores, not with the rows.

## Attempts

Resident heap and arrays of one node with 600,000 rows on 20 cores, after 20 s of 10,000 writes/s. The four
variants ran at the same time, once.

| Blocks taken from the system allocator | MiB |
|---|---|
| None | 690 |
| 80 to 512 KiB | 554 |
| 10 to 512 KiB (chosen) | 454 |
| All above 10 KiB | 510 |

With 3M rows on 4 cores, the node then took 560 bytes a row after 150 s (one run, which included other changes). The change
alone, in three alternating runs with 1M rows, 6,000 searches/s and 30,000 writes/s:

| | Bytes a row | Cores | Rows loaded a second |
|---|---|---|---|
| mimalloc alone | 745 to 807 | 1.53 to 1.58 | 121,000 to 135,000 |
| With the system allocator | 606 to 612 | 1.55 to 1.56 | 118,000 to 137,000 |

An earlier attempt, `MIMALLOC_ALLOW_THP=0`, saved 29 bytes a row and seemed to cost a quarter more CPU
([row-store.md](row-store.md)). mimalloc's source shows a likely reason: that option turns huge pages off for the whole
process, the vectors included. Its 4 MiB pages can also be compiled out, but only with a C flag, which
`cargo install` would not pass.

Shrinking the row structures was the plan before this profile. It would have saved at most 25 bytes a row.
