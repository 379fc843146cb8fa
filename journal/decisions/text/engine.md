# Own postings instead of tantivy

## Problem

A text index must take 22,500 upserts a second, show each at once, and answer at a past watermark. The target for a search is at most
1.5 times the CPU of tantivy on a static index.

## Comparison

`benchmarks/text/engines` runs both in one process, on 1M notes of 289 bytes. Each note joins two to six of 50,631 Debian changelog items, so the
vocabulary is smaller than that of a million real notes. Queries are consecutive words of a note, stop words included, for 10 hits.
tantivy 0.27 has its default tokenizer, no positions, and one segment without deletes. Ours is searched after 1M overwrites, with a tail of 64 notes.
Searches alternated three times on a loaded machine; the other rows are from two runs.

| CPU in µs | Ours | tantivy |
|---|---|---|
| Load a note | 7 to 9 | 18 to 21 |
| Overwrite a note, searchable in batches of 128 | 10 | 140 to 164 |
| The same in batches of 3,000 | | 36 to 44 |
| Search for `ORD-123456` | 107 to 110 | 269 to 284 |
| 1 word | 85 to 133 | 903 to 1,117 |
| 2 words | 436 to 445 | 1,230 to 1,250 |
| 4 words | 464 to 597 | 822 to 1,410 |
| 12 words | 1,141 to 1,491 | 3,631 to 4,257 |
| Bytes a note | 148 | 72 |

With tantivy, the upserts would take 3 to 4 cores, or 1 core and a tail of thousands of notes that every search scans. Ours take a quarter of a core.
That decided it. The price is twice the memory: lists shorter than a block are not compressed, each segment has its own dictionary, and up to a
quarter of the documents are removed ones.

## Design

- The index stores a seeded 64-bit hash for each term, not its text. There are no prefix queries to serve, and merges compare integers.
- A segment numbers its documents itself. Slots are reused in any order, so postings by slot could not be concatenated in a merge.
- Scores are sums of integers. With floats, the order in which MaxScore visits the terms would break ties differently in each window.
- A block's bound is computed for the segment's mean length and scaled to that of the query, so pruning stays exact while lengths drift.
- Tokenizing the tail in every search would cost more than a search for a code. The first reader caches each document, and the indexer reuses it.
- `$match` only takes candidates from the index and tests each row, so a missing or lagging index changes no result and it never waits for one.
- There is no index file. A build of 1M notes took 1.0 s on 8 cores, and a purge has nothing to rewrite. At 200M rows this needs a file.
- Log nodes rank by text in a sharded cluster. Vector placement cannot prune a text search, so shards would all be asked, and would need shared statistics.

Statistics and filters [came later](statistics-and-filters.md).

## Gains and misses

| Change | Effect |
|---|---|
| Skipping single blocks, not only windows of 4,096 documents | A search for a code fell from 316–322 µs to 107–110 µs. Its prefix `ord` is in a third of the notes. |

The first measurement through the server gave 436 µs for 12 words, less than the library alone. It summed the CPU of the live threads, but a
thread that has run a long read exits. `load.py` now subtracts the other threads from the process.

Whole requests then cost 0.7 to 4.2 ms (docs/guides/text-search.md), at a load average above 400 on 32 cores. Against tantivy's in-process figures that is
about 3 times for a code, 1.1 to 2.4 times for 4 words, and at most 1.2 times for the others. So the engine meets the target, and whole requests
do not always. A vector search costs 0.2 to 0.4 ms on the same path. The rest was not attributed. One candidate is that a query with over
100,000 postings moves to a worker thread, although most of them are skipped.

## A second measurement

The engines were compared again at 1M notes, at a load average of about 140. Ours took 225 to 246 µs for a code against 521 to 550, 192 to 196 against 1,089 to 1,094 for 1 word,
512 to 549 against 1,101 to 1,115 for 2, 834 to 863 against 1,422 to 1,480 for 4, and 1,528 to 2,216 against 4,693 to 5,355 for 12. That is 0.2 to 0.6 times.

Whole requests could not be measured again. At a load average of about 200 the indexer got a tenth of a core, the text index's tail held 10,000 to 25,000 rows, and
a search cost 40 to 120 ms. A profile showed tokenizing as the largest part. The indexer reuses those documents, so that work is moved and not added, and it may also explain the unattributed cost
above: one sequential client meets dozens of new rows in each search. `load.py` now has four. The index took 142 and 166 bytes a note in two runs.
A long tail remains a cliff. Small segments for the tail, shared between searches, would remove it.

## Whole requests

`load.py` and `engines` alternated on eight cores that other tests also used, at 1M notes and 30,000 writes/s. Cells have the CPU µs of a whole request, and its ratio to the
median of tantivy's in-process search in the same run. Run 4 has the tantivy of run 3. The writers kept their rate only in runs 1 and 3.

| Query | tantivy | Run 1 | Run 3 | Run 4 | Run 2, at a load average of up to 323 |
|---|---|---|---|---|---|
| A code | 512 to 571 | 979; **1.7** | 978; **1.9** | 2,651; **5.1** | 5,299 |
| 1 word | 878 to 1,214 | 879; 0.7 | 817; 0.7 | 2,066; **1.7** | 28,590 |
| 2 words | 703 to 1,215 | 1,998; **1.6** | 1,476; **1.9** | 3,208; **4.2** | 8,768 |
| 4 words | 1,411 to 1,542 | 2,039; 1.3 | 1,636; 1.2 | 2,639; **1.9** | 6,220 |
| 12 words | 4,752 to 5,396 | 3,704; 0.7 | 3,282; 0.7 | 5,132; 1.1 | 57,978 |

The target of 1.5 is missed for codes and for two words. The engine alone took 0.2 to 0.6 times tantivy's time, and a vector search on the same path 306 to 390 µs.
The writes alone took 1.3 to 1.4 cores, and the index 136 to 148 bytes a note. An idle machine was not available.

A node that got one core had a tail of 9,000 to 26,000 rows, and searches of 65 to 126 ms. Tokenizing was the largest part of their profile, which also had `read_long_attributes`.
A document whose attributes came from a record file is not cached, so each search tokenizes it again. That is the next thing to try.

**Tried, and not kept.** Concurrent searches and the indexer can tokenize the same new row. In a variant, each took the missing rows in a random order and skipped those that
another had finished. Both builds ran at the same time on 100,000 notes. At 8,000 writes/s a code took 396 to 457 µs against 392 to 432 without it.
At 30,000 writes/s it took 3.8 to 9.4 ms against 1.7 to 2.2, but only its node fell behind the writers.
