# The index pipeline: tail, watermarks and catch-up

Status: superseded in part by [index-images.md](index-images.md)

Figures are from `engine_bench` on 3M × 64 rows and 4 cores of an otherwise idle AMD EPYC VM, three
runs, unless a line says otherwise.

## Problem

A watermark must mean "searchable", also for a row that is on its way into an index. Indexing must not
delay the log. A thread wake-up costs 10 to 30 µs here, and a replica has 6 µs for each write.

## Who appends to the tail

| Option | Cost | Outcome |
|---|---|---|
| The indexer polls a change queue and publishes the tail | One wake-up for each applied batch, on the path from a write to a search: 1,000 batches/s × 20 µs is 2% of a core, by arithmetic | Proposed first, not built |
| The apply thread appends slot numbers under a short lock | Apply, the row store included, takes 0.022 to 0.028 core at about 17,000 overwrites/s | Chosen |

The tail is the front of a queue of slots, and does not copy vectors. The indexer wakes for 256 rows, or
after 500 ms. It inserts rows before it pops them, and a search copies the tail before it reads the
index, so a row can be seen twice but never missed. No lock is held across the handover.

## One mechanism for removal and for lag

A slot may be reused only when no view can see its old version and no index holds it. The *floor* is
the timestamp below which no view opens. Normally it trails the slowest index that can serve, so a
replica that lags 2 s still answers older tokens.

That alone retains every version during a long lag. We first planned a second mode, which drops the
subscription and later compares the index with the table. It was unnecessary: when too many expired
rows wait, the floor simply passes the index. Expired rows then leave the queue unindexed, and the index
serves nothing until its watermark passes the floor. In the test, 20 versions of 3,000 rows cause fewer
than 6,000 inserts.

## Checkpoints

Saving must not pause the indexer: 250 MB take longer than the tail lasts. So a save runs like a search,
and may miss or repeat rows that move. The file names the row version in each slot by key and commit
timestamp. Loading keeps the slots whose version still exists, and inserts the rest. The same code then
serves a restart, a state transfer and an older or newer row checkpoint.

| Backlog | Rows loaded | Log applied | Searchable | Rows inserted |
|---|---|---|---|---|
| 100,000 writes | 0.4 to 0.5 s | 0.5 s | 3.5 to 4.2 s | 100,000 |
| 20,000,000 writes | 0.4 to 0.5 s | 15.6 to 21.8 s | 25.2 to 34.8 s | 4.7M to 5.0M |

Skipping superseded versions saves three quarters of the inserts. About 2M of the rest are versions that
were indexed during the replay and overwritten later. Waiting for the end of the replay would avoid
them, but leaves three cores idle meanwhile, so we did not try it. Saving costs 0.013 to 0.014 core.

The attribute index is rebuilt instead of saved, in chunks on all cores.

## Bugs that the first tests missed

1. **Ready too early.** The benchmark reported a restart as searchable in 0.43 s with no rows inserted.
   An index that had not loaded had the floor `MAX`, and the readiness check asked for its watermark at
   `MAX`, which passed. Searches were still refused. The recovery tests now assert that a ready engine
   never refuses one.
2. **A saved index was ignored.** With 50,000 rows there is no row checkpoint yet, so the store opened
   empty, and the index file matched nothing. The multi-process "slow restart" case found it. An index
   now waits to load until replay reaches the file's timestamp.
3. **The thread pool ran under a steady load.** It took any batch of 768 rows, which is only 35 ms of
   writes, so one delayed wake-up was enough. It now needs half a tail, or 60 ms of measured serial work.

## Bulk load

The target is 300,000 searchable rows/s, and the engine alone **misses** it: 125,000 to 172,000 on 4 cores.
The store applies over 1M rows/s, so the vector index is the limit.

| Attempt | Rows/s |
|---|---|
| First partitioned index, 4 cores (busy machine) | 68,000 and 140,000 |
| Attribute runs built on all cores (busy machine, with a newer index) | 131,000 and 148,000 |
| No continuous calibration during the load, which had used 0.75 of the 4 cores (idle machine) | 125,000 to 172,000 |
| 8 cores (busy machine, with a newer index) | 160,000 to 186,000 |
| Batches of 300 ms instead of 30 ms, 8 shared cores, one run each | 77,000 against 102,000; not kept |

These ran at different times, so they do not show the gain of each change. A profile on the busy machine has
15 µs a row in the thread pool and 2.3 µs on the indexer thread, mostly for choosing and filling list
positions. The two do not overlap, so the ceiling is 165,000 rows/s on 4 cores, 240,000 on 8 and 435,000 on
any number. Reaching the target on a small machine needs both a cheaper insert and a parallel placement.

## Many collections

With 1,000 collections of 3,000 rows under a replica's load, a profile showed 8% of all CPU in the compactor,
mostly looking for work, and about 60% in exact scans. Compactions are now queued, and only collections of up
to 256 KiB are always scanned, instead of 1 MiB. The compactor then took 0.009 core. Searches still
averaged 220 µs (one run, busy machine), but that run gave each collection 240 searches, and the first 224 are
exact scans. We have not measured the state after calibration.

## Online rebuild

A replacement index is one more consumer of the same changes. It starts from the rows that exist, and a
pointer swap promotes it when its watermark equals the serving one. Open views keep the old index, whose
frozen tail still covers their watermark.

## Paged scans

A cursor must work on any replica, and slot numbers are local. An ordered index of ids would cost every
write. Instead the store's hash table takes its bucket from the top bits of the key, so walking it gives
the same order everywhere. All 3M rows take 0.68 s in pages of 100 and 0.59 s in pages of 10,000 (one
run, busy machine).

## Restart time

A replica with 3M rows and a backlog of 2 s served after 6.2 and 6.3 s on a 4-core VM; the target is 5.
Samples by quarter second gave 1.6 s for the rows, 0.75 s for the attribute index, 3.4 s for the
vector index's file and 0.4 s for the rest. The work is 13 core-seconds, so 4 cores need 3.2 s. Rejoining took 0.8 s and
was not on the critical path, although we had suspected it.

Loading the file alternated between encoding lists on all cores and adding them on one. Now encoding,
adding lists and adding vector hashes overlap, and slots are mapped in parallel. The restart took 4.6 s.
Up to 0.3 s of the gain came from the script, whose polls had each opened a TLS connection. Still serial are
the id index (0.5 s) and adding the lists (0.8 s).
