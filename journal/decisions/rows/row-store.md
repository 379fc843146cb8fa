# The row store

## Problem

Every replica applies all 30,000 writes/s, in a process that should use one core and 600 bytes a row.
The plan started from fjall, which had cost 10 to 14 µs a write and 11 to 23 µs a read in the library
trial. That is a third of a core for writes alone, and a search reranks dozens of vectors. Readers also
need versions at their own watermark. So no LSM tree was built: the log already makes writes durable,
and the store only needs memory and checkpoints ([checkpoints](checkpoints.md)).

## Design

A row version is a slot: 32 bytes of timestamps and links, the vector at a computed address in huge
pages, and one heap block with the id and attributes. A hash table names the newest version of each
id. Readers take no lock and test the slot's timestamps before they touch its data.

| Question | Options | Choice |
|---|---|---|
| When is a slot reused? | Below the oldest reader, or when no reader's range overlaps its lifetime | Overlap. Under the first rule an index that rebuilds from a snapshot during a replay of 20M writes would hold 15M dead slots, 6 GB. Now a snapshot holds at most its own rows: 49 overwrites of 1,000 rows under one snapshot need fewer than 2,200 slots. It costs a doubly linked version list and a retry in lookups. |
| Hash table | One entry a version; backward-shift deletion with a seqlock; cache-line buckets with overflow counts | Buckets, with one entry an id. The hottest Zipf row gets hundreds of versions a second, which would form one long probe run. Entries never move, so readers never wait. |
| Growth | Rehash at once; shards; copy incrementally and mirror changes | Mirroring: readers always see one complete table, and 1,000 small collections pay for no shards. |
| Bucket index | Salted top bits of the key; plain top bits; top bits reversed | Reversed. Paged scans need key order on every replica, which rules out a salt. With plain top bits, copying a collection in scan order would fill one end of the table, in quadratic time. Chosen ids can still collide. |
| Deduplication | One hash map and an expiry queue; buckets by the UUID's time | Buckets of 64 ms. The bucket implies 42 bits of the id, so the rest and the result fit into 16 bytes without hashing anything away. Only the newest buckets are hash tables, and they stay cached. Measured: 19 bytes a row at 30,000 writes/s. |

The rejected options were reasoned about, not built.

## Roofline

An overwrite must touch a bucket, the old version and its id, the new version, 4 lines of vector and
1 or 2 of text, and later the old version and its successor again: about 12 cache lines in 8 places.
At an assumed 100 ns a miss that is 1.2 µs in series, and about 0.15 µs if the misses overlap fully.
Decoding, validation and deduplication add an estimated 0.2 µs. So the floor is near 0.35 µs, and the
store measures 0.85 to 1.7 µs, depending on what else uses the host's memory. At 30,000 writes/s the
gap is 0.02 to 0.04 core, so work stopped there. In the profile, 59% of `upsert` is stalls on two
prefetch instructions, which suggests page walks under nested paging rather than the loads themselves.

## What each change gains

`store_bench`, 3M × 64, the reference write mix in batches of 32, three alternating runs on a busy
32-core VM. Each row removes one feature.

| Variant | ns a write |
|---|---|
| Everything | 991, 1,188, 963 |
| No staged prefetch of bucket, version and id across commands | 1,426, 1,538, 1,770 |
| No prefetch of the next vacant slot | 1,086, 942, 1,094 |
| No pool of freed text blocks | 1,460, 1,051, 1,028 |

Only the staged prefetch is clearly above the noise. The pool was added because `malloc` and `free`
had 5% of the profile. Batches of 1 cost 2,047 ns a write, and batches of 512 cost 913 (one run each).

| Change | Before | After |
|---|---|---|
| Reclaim only the tables that are due (1,000 collections, ns a write) | 4,775, 5,416, 3,718 | 4,666, 3,108, 3,651 |
| Substring test before the filter of a delete (3M rows, 4 cores, ms) | 159, 159, 127 | 56, 97, 66 |
| 6 instead of 5 entries a bucket, and request records in chunks (bytes a row at the peak) | 496, 501, 513 | 497, 483, 487 |
| The same (ns a write) | 1,536, 1,619, 1,445 | 1,487, 1,670, 1,742 |

Those memory figures include about 24 bytes of the benchmark's own. The last two changes were not
timed apart; the denser table saves 11 bytes a row at 3M by arithmetic.

The whole process, at 3M × 64 after 140 to 150 s of 30,000 writes/s, went from 618 to 603 bytes a row
(one run each, with other changes to the indexes in between), against a target of 600. With huge pages
off in the allocator (`MIMALLOC_ALLOW_THP=0`) it took 574, but 1.89 instead of 1.52 cores in the same
noisy run, so they stay on.

## Wrong guesses

- With 1,000 collections a write cost 4 µs, and the loop over all tables looked guilty. Removing it
  gained little: each write finds a different table's structures out of the cache.
- Memory was 50 bytes a row above the arithmetic, and huge pages in the allocator were the suspect.
  Turning them off changed 487 to 481, and purging at once to 482. A counting allocator found the
  benchmark's own ids, slots held by checkpoints, and arrays that had doubled.
- Bulk load costs 0.4 µs a row in some runs and 1.9 in others, with pauses of 10 to 45 ms. The
  profile shows the kernel clearing fresh huge pages, which is slow when this VM's host has not backed
  them yet. It is not hash-table growth. A thread that touches pages ahead would hide it; it was not
  built, because a table in its steady state does not grow.
- At 30M rows one batch took 679 ms. The only large copy on that path was the doubling of the array
  of request records, which is now chunked. That run was not repeated.

## Delete by filter

A delete by filter runs inside the state machine, because the result must be the same on all replicas.
At first it scanned the collection, on the grounds that the attribute index is derived and may lag. That
stalled later writes for 56 to 260 ms at 3M rows on 4 cores, and for 776 ms at 30M.

Lag does not matter, though. The index's runs, its whole backlog and the rows of the current batch
together cover every live row, and the store tests each candidate itself. So a replica with an index and
one without delete the same rows. A signature of each row's values inside the store was the alternative;
it would have cost memory and a parse on every write, and not served ranges.

| Rows deleted, of 3M on 8 cores | Scan, ms | Index, ms |
|---|---|---|
| 75, by equality | 40 to 43 | 0.14 to 0.25 |
| 3,000, by range | 107 to 118 | 0.95 to 2.2 |
| 30,000, by equality | 28 to 33 | 7.7 to 14 |

These are three alternating runs on a quiet machine.

## Counting rows

A count without a filter scanned all timestamps, 3 ms for 1M rows through HTTP. A table now remembers its
row count after each of the last 16 batches, and the request takes 0.16 ms (one run each, on different days).

## A failed prefetch

A profile of exact searches showed the distance kernel waiting for memory, so we prefetched 32 rows ahead
(commit 1e1f33e). In three alternating runs on 4 cores, a scan of 3M rows then took 37 to 42 ms instead of 34. The
hardware already follows a sequential scan, at 25 GB/s here, and the prefetch was removed.
