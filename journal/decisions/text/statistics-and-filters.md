# Cached statistics, and seeks that a filter drives

## Problem

A stress test found that a text search took time in proportion to all rows. After one removal from a segment, each query decoded that segment's whole posting lists to count
document frequencies, and copied its bitmap: about 70% of a search under writes. A tenant's search traversed the postings of all rows, or tokenized the tenant's rows.
The target for a hybrid search of 12 words in a tenant of 10,000 rows was 2 ms of CPU under writes, whatever the collection's size. **It is missed** without a [`tenant_attribute`](tenants.md).

## Design

| Need | Choice | Judged by arithmetic, and not built |
|---|---|---|
| Exact document frequencies | A long list caches its count of removed documents, and corrects it from a log. | Decrementing each term at a removal tokenizes the row again, which doubles the cost of an overwrite. |
| The removals of one moment | Readers share a checkpoint of the bitmap, and copy the few removals after it. | Counting under the lock blocks the indexer. |
| A filter's documents | A key's location has its segment's tag in the 8 spare bits. MaxScore runs over the sorted ordinals. | Segments ordered by tenant need to know the attribute. |
| Common words | The first search builds a bitmap with ranks for a list that has one in 16 documents. | Storing it would change the image, and cost every merge. |

A scope's statistics are counted from the same ordinals. Scores are unchanged, which `crates/text/tests/text_index.rs` checks against a scan. Images are unchanged too.

## Whole requests

One node on three cores had `tidegate bench`'s rows with 1,000 bytes of text and 1,000 tenants. Cells have the CPU ms of the threads that serve requests, for each of 50 to 150 HTTP searches a second,
beside 10,000 writes/s. Phases lasted 3 s, the builds alternated, and the host's load average was 60 to 180. The first step lacked the ranks, and listed a scope on the bulk threads.

| Query | Rows | 0.4.0 | First step | First step, no writes (1 run) | Final (1 run) |
|---|---|---|---|---|---|
| Text, 2 words | 1M | 2.9, 3.1, 3.4 | 1.7, 1.8, 2.1 | 1.6 | 1.1 |
| | 3M | 3.7, 5.4 | 2.0, 2.2, 2.3 | 1.3 | 2.3 |
| Text, 12 words | 1M | 8.7, 8.7, 9.2 | 3.1, 3.6, 4.3 | 2.9 | 2.5 |
| | 3M | 13, 19 | 3.6, 4.2, 4.3 | 2.1 | 4.5 |
| Hybrid, 12 words, a filter of 10,000 rows | 1M | 14, 14, 15 | 5.0, 5.6, 6.6 | 5.4 | 4.8 |
| | 3M | 70, 145, overloaded | 5.8, 13, 14 | 3.3 | 5.9 |
| The same with a scoped key | 1M | 26, 27, 27 | 9.1, 10, 11 | 9.9 | 5.8 |
| | 3M | 117, 574, overloaded | 16, 17, 18 | 16 | 14 |

The count includes every thread that exits. A purge ran during the phase of 14 ms, whose profile then had 4.6 ms, and the phase of 13 ms had a median latency of 6.3 ms.
Counting only live threads failed, because a thread exits after a long read.

The indexer took 0.17 to 0.27 cores for the writes in both builds. The index took 276 to 315 bytes a row against 280 to 290 at 1M rows, and 236 to 250 against 211 at 3M.

## Each change

These are from the library alone, at 1M documents with cold caches, in single runs that vary by about 30%.

| Change | Effect on a search of 12 words in 10,000 rows |
|---|---|
| Seeks instead of a traversal with a bitmap | 3.8–5.0 ms to 2.3–2.6. They break even at about 4% of the rows. |
| Prefetching the blocks, and independent binary searches | 2.3–3.9 ms to 1.9–2.2 |
| Finding each block once | 1.1 to 1.4 ms, in a later run whose statistics were a third faster too |
| Frequencies by rank | Within the noise. 100 words fell from 10.5 to 8.0 ms, and a search without a filter by 15%. |

## The limit, and what stands in the way

The search needs about 18,000 cache lines, of which 10,000 are locations, and 61,000 comparisons of a row with a block. At 10 ns and 4 ns that is 0.4 ms, and the vector part takes 0.4 ms.
The first estimate, of 1 ms for this design, was three times too low: at such rates all those lines are cold, and finding a block costs mispredicted branches.

- No function has over 12% of the profile. A tenant's postings are scattered among all others, so each match costs cache misses. Only postings for each tenant remove that.
- A scoped search tests each of the tenant's rows against the scope, which is most of its cost at 3M rows. On the rate-limited bulk threads, 50 such searches a second queued for up to 1 s.
- Every search excludes the rows that have expired but that the index must keep. One profile spent about 2 ms on them. Sharded hybrid searches keep 6 s of such rows, and were not timed.
  Logging a row at its expiry, instead of its removal, would end that.
- A search still tokenizes the tail, which moves about 0.3 ms from the indexer.
