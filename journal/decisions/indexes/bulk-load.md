# Bulk load

Status: superseded in part by [bulk-build.md](bulk-build.md)

## Problem

Three replicas on one 32-core machine indexed 3M × 64 rows at about 230,000 rows/s, against a target of 300,000,
or 3.3 µs a row. The log commits twice that target, so the index was the limit.

Timers around each phase gave these wall times for one replica on 4 cores, in µs a row:

| Phase | Runs on | Time |
|---|---|---|
| Planning new rows | Pool | 2.66 |
| Planning arrivals, for 79,000 new lists | Pool | 1.27 |
| Planning 40,000 splits | Pool | 1.23 |
| Planning 417,000 departures | Pool | 0.54 |
| Placing centroids | Mostly the pool | 0.21 |
| Applying new rows | Indexer | 0.50 |
| Applying moves | Indexer | 0.33 |
| Writing new lists | Indexer | 0.26 |
| Attribute index | Both | 0.46 |

The profile by function was flat: the scan of centroid codes led with 8%. With 11 threads and 15 µs in the pool, the
roofline is 1.4 µs, but 4.4 were measured. The difference is 1.5 µs of serial steps, and threads that wait
between phases: batches of 30 ms made over 8,000 parallel calls, many with only a few tasks for each thread.

## Less work for each row: rejected

Each row changes one setting, in one build of 1.5M × 64 rows. *Effort* is what a search then needs for a recall of
0.95. Builds differ by about 3% in it. All ran at once on an overloaded machine, so the CPU times are good to about 20%.

| Change | CPU µs a row | Effort | Bytes a row |
|---|---|---|---|
| None | 9.9 | 0.91 | 80.3 |
| 48 candidates for arrivals instead of 96 | 9.1 | 0.97 | 82.1 |
| 24 candidates | 7.0 | 1.03 | 84.3 |
| Arrivals must gain 1 standard error | 7.2 | 0.99 | 82.2 |
| Arrivals must gain 2 | 8.7 | 1.04 | 84.2 |
| Arrivals from 8 neighbors instead of 24 | 10.0 | 1.04 | 82.6 |
| Departures above 1.15 instead of 1.06 | 10.0 | 0.93 | 79.6 |
| 3 iterations of 2-means and 2 power iterations, instead of 6 and 3 | 9.7 | 0.96 | 80.3 |
| 2 and 1 | 9.7 | 0.97 | 80.4 |
| An insert scans 4 groups and 6 upper lists, instead of 6 and 12 | 8.5 | 0.94 | 80.2 |

We guessed that most candidates for arrivals were wasted. They are not: every setting that clearly saves time makes
searches 9% or more dearer. None was kept.

## The same work with less waiting: kept

The first three changes add up in the index alone (`index_benchmark --turnovers 0 --repeats 0`, 3M rows), in three
alternating runs on 4 reserved cores of a busy machine. Neighboring ranges overlap, so only the sum is a proven gain.

| Change | Rows/s | CPU µs a row |
|---|---|---|
| Before | 269,000–297,000 | 10.2–11.1 |
| Apply each plan of new rows while later ones are computed. They read only centroids, which applying leaves alone. | 288,000–321,000 | 9.8–11.1 |
| Write new lists on the pool, while the indexer records their rows' locations | 293,000–321,000 | 10.3–11.5 |
| Prefetch the old entries of rows that move | 321,000–366,000 | 9.5–10.3 |

The fourth change is in the pipeline, and was not timed by itself. When one collection has a backlog of 65,536 rows and
the others have none, batches take 200 ms instead of 30, and attributes are indexed alongside the vectors. A write to
another collection can then wait for one such batch before it is indexed.

On a quiet 32-core machine, with three replicas of 11 threads, in three alternating runs (other commits lie between the two):

| Commit | Rows/s | Pool, CPU µs a row | Indexer, CPU µs a row |
|---|---|---|---|
| 75021e1 | 174,000, 228,000, 223,000 | 15.1–16.3 | 1.4–1.8 |
| ba558a1 | 337,000, 379,000, 316,000 | 14.3–15.3 | 1.1–1.2 |

The rate of the new runs falls with the time that the VM's cores waited for the host: 3 s in the best and 25 s in the worst.
All processes together use about 58 µs a row, so 32 cores allow 550,000 rows/s.

Not built: planning the next batch during the splits of the last. Planning already hides behind applying, and rows
planned that early would miss the new lists.

## 30M rows

One replica with 32 threads loaded 30M × 64 rows at 304,000 and 413,000 rows/s. In the slower run, the VM's cores waited
217 s for the host, against 2.5 s. Memory peaked at its final 481 bytes a row. A row cost 25 to 26 µs
in the pool, against 15 at 3M rows with 11 threads; we did not separate the effects of size and thread count.

The first run then offered 20,000 searches/s over one connection. The replica shed 22% of them while using only 4.4 cores.
Over 8 connections it served all, at 201 µs each. The likely cause is that a connection's I/O thread keeps searching inline for 10 ms
of every busy period, and must also hand the other searches to the pool. It was not profiled, and the two runs also
differ in the host's load.

## After regional training

[Regional training](regional-training.md) made loads and restores slower than in 0.3.0. These are three alternating restores into one node on 12 cores. The machine was overloaded, so only the CPU times are reliable.

| Backup | Build | Seconds | CPU seconds | Of those in the pool |
|---|---|---|---|---|
| 150,000 MPNet rows, 472 MB | 0.3.0 | 15.3, 10.5, 5.1 | 19 to 22 | 10 to 11 |
| | Regions | 25.3, 10.6, 8.1 | 30 to 35 | 20 to 24 |
| 1M × 64, 330 MB | 0.3.0 | 15.4, 5.6, 4.6 | 21 to 24 | 12 to 13 |
| | Regions | 27.1, 16.4, 11.5 | 46 to 50 | 31 to 38 |

Timers around the phases of a load of 3.7M × 16, on the same machine:

| Phase | Share of the wall time | On the indexer's thread, CPU µs a row |
|---|--:|--:|
| Placing new rows | 18% | 1.2 |
| Clustering regions | 27% | 0.5 |
| Draining their old lists | 45% | 2.5 |
| Moving rows from other regions | 5% | 0.4 |
| Splits, reviews, upper layers and outliers | 3% | 0.2 |

So training is three quarters of a load, and no waiting that a small change removes explains the regression. Lists almost never split. Each setting that trains less makes searches dearer,
and deferring the training would run it beside the first searches after a load, so neither was changed. Two small steps were kept, which leave the index as it was:

- The pool classifies outliers. That is now 0.04 µs a row on the indexer's thread; a profile had suggested about 0.5.
- Draining looked for each vector in all regions in training, up to two for each thread. It now starts with the region of the previous row. Not timed alone.

Draining is the next limit on many cores: it applies about three entries for each loaded row on one thread. Clustering the next regions meanwhile would hide most of that.

**Back pressure.** The backlog rises by about 65,000 rows each time that admission opens, for about 0.3 s, and admission then stays closed until the backlog from before is indexed. The slowest batch took 17 s where the mean was 3 s.
We guessed that it had missed several openings, because the waiting batches polled in no order. They now resume in their order of arrival, but [at 50M rows](../system/real-size.md#50m--16-again) the slowest still took 15 s. No order can go below the mean, which is the rows in flight over the rate of indexing.
With the 131,000 rows of `bench`, a limit of 1 s needs as many rows a second.
