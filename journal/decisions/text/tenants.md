# A range of each segment for each tenant

## Problem

A hybrid search of 12 words in a tenant of 10,000 rows took 4.8 to 5.9 ms of CPU, and up to 14 ms with a scoped key. The target was 2 ms, within 20% from 100,000 to 10M rows, with no more memory a row.
[Seeks](statistics-and-filters.md#the-limit-and-what-stands-in-the-way) could not get there, because a tenant's postings were scattered among all others.

## Design

A segment orders its documents by a seeded hash of the tenant, and has a table of the first ordinal of each. A tenant's search runs the unchanged MaxScore over that range. Its statistics count the range's postings
against a bitmap of its live documents, so nothing is stored for them. If the expired rows of all tenants are many, it tests the visibility of its own rows instead of looking those up.

| Option | Verdict |
|---|---|
| The tenant in the hash of each term | Rejected by arithmetic. Nearly every posting of a small tenant needs a dictionary entry of 22 bytes, or about 2 KB a row. A search over all tenants would need a lookup for each. |
| An index for each large tenant | Not built. It has the same dictionaries, and small tenants still need another design. |
| Totals for each tenant in each segment | Not needed: summing the lengths takes under 1% of a request. |
| Ranges | 12 bytes for each tenant in each segment. A merge must interleave its inputs, which a bitmap does in linear time. |

A filter equates all spellings of a UUID, so rows are grouped by one normalized spelling. Otherwise the range would lack rows that pass the filter.

## The library alone

`crates/text/examples/tenant_bench.rs`, with cold caches, in single runs on a loaded machine. Without tenants, the search seeks the same 10,000 documents by key, as a scope does.

| Documents | Tenants | Search | Bytes a document | Merges, µs a document |
|--:|--:|--:|--:|--:|
| 100,000 | None; 1,000; 100,000 | 1 ms; 0.52; 0.47 | 592; 600; 597 | 6.8; 8.8; 8.5 |
| 1M | The same | 3 ms; 0.74; 0.69 | 341; 336; 338 | 10.5; 15.9; 18.1 |
| 10M | None; 100,000 | 9 ms; 0.76 | 259; 258 | 18.0; 25.6 |

The price is a quarter to two thirds more time in merges. A second run at 1M and 1,000 tenants took 0.84 ms and 348 bytes, with four more segments.

## Whole requests

`benchmarks/text/tenants.py` ran one node on four cores, with 200 HTTP searches/s beside 10,000 overwrites/s. Each column is one process of one build, which also had the first version of the tenants' vector index.
Cells have the CPU ms of a search in six phases of 4 s, which alternate between a shared key and a scoped one. 4M rows took 13 GB with their files in memory, so 10M did not fit.

| Rows | No `tenant_attribute`: shared key; scoped | 1,000 tenants | 100,000 tenants | Text index, bytes a row in that order |
|--:|---|---|---|---|
| 100,000 | 3.0 to 3.2; 4.6 | 1.5 to 1.7 | 1.5 to 1.7 | 409; 449; 385 |
| 1M | 4.6 to 5.3; 5.7 to 7.1 | 1.8 to 2.2 | 1.8 to 1.9, and 2.6 once | 221; 222; 218 |
| 4M | 5.9 to 6.2; 10.2 to 10.8 | **15, 15, 8.9**, 2.2, 1.5, 1.9 | **3.6, 3.3**, 1.8, 1.6, 1.7, 1.8 | 192; 308; 225 |

Once settled, the median is 1.6 ms at 100,000 rows, 1.8 to 2.1 at 1M and 1.7 to 1.9 at 4M. So both targets are met at 4M rows, and at 1M with 1,000 tenants the search takes 2.1 ms, 33% more than at 100,000. A second load of 4M rows settled at 1.4 to 2.2 ms.

**For 10 to 20 s after a load of millions of rows, searches cost up to 15 ms, and up to 45% were refused.** That happened in two of three runs with 1,000 tenants, less with 100,000, and not without tenants.
The cost followed the size of the text index at that time: 15 ms at 308 and 324 bytes a row, 3.6 ms at 225, and 2.4 ms at 198. So the one compaction thread was probably behind, and a search visited many small segments.
No profile of such a period was obtained. Merging on several threads, or slowing a load while merges are due, is the next step.

## What remains

- Of a settled request, the kernel's wake-ups take 18%, and tokenizing 12%: a hybrid search tokenizes the hits that only the vector found, for their `text_score`. Scoring them from the postings would end that.
- A segment has at most 4M documents, and a tenant is spread over all of them. Beyond about 20M rows, the number of segments grows linearly, and each costs a search an estimated 50 µs. Merging large segments by ranges of tenants would bound that.
- The statistics of a large tenant read its postings, or a bitmap for each common word. Only 10,000 rows were timed.
