# Searching the partitioned index

Status: superseded in part by [trained-lists.md](trained-lists.md)

[trained-lists.md](trained-lists.md) supersedes the list storage, the scan and the maintenance described here.

## Problem and roofline

The first working version took 130 to 190 µs a search on 3M × 64, against a budget of 40. Its profile
showed block scans stalled on loads, so we measured what one core can read, in runs of 4 KiB at
random addresses with huge pages:

| Source | Without prefetch | With prefetch |
|---|---|---|
| L3 | 1.9 ns a line | 1.3 to 1.5 |
| DRAM, quiet machine | 9.4 | 3.5 |
| DRAM, busy machine | 14 to 18 | 5.3 to 8.9 |

Scoring a block of 16 two-bit entries takes 16 VNNI instructions, about 4 ns, and reading its 4.5
lines takes 16 ns at best. So the cost of a search is the number of cache lines that it reads.

At recall 0.95 a search now reads about 3,500 lines of entries, 500 for exact scoring, and 2,300 of
centroids from L3. That is 17 µs on a quiet machine and about 35 on a busy one. The measured times
are in [the earlier measurements](../system/earlier-measurements.md). The rest is selection, per-list work and waits between dependent stages.

Profile at 3M × 64: scanning row entries 44%, the scan loop and its first prefetches 11%, exact
scoring 17%, centroid scans 7%, preparing the query for each list 6%, resolving lists 6%, selection
and sorting 5%.

## Method

The same binary took between 48 and 97 µs in consecutive runs on our shared machine. So we compared
algorithms by counting entries and cache lines at equal recall, and compared code by alternating the
variants every 250 queries in one process. *Entries* below means row entries scanned.

## Bits for each dimension

A row is stored as its residual from the list's centroid, after a random rotation. A row is scored
exactly if its estimate is within 1.6 standard errors of the current k-th hit.

| Bits at 64 dimensions | Bytes an entry | Rows scored exactly |
|---|---|---|
| 4 | 36 | 18 |
| 2 | 20 | 70 to 80 |
| 1 | 12 | 420, and 9% more entries |

Two bits read the fewest lines. The error falls with the dimension, so from 256 dimensions one bit
is enough: about 42 float32 reads at 768. With two bits for centroids instead of four, a search needed
17% more entries and read the same number of lines. From 384 dimensions, one bit for centroids instead of
two saves 8% of the lines on MiniLM and 3% at 768 dimensions.

One bit with a second, finer code for its 420 candidates was estimated but not built. It would save
about 15% of a search and add 30 bytes a row.

A margin of 1.0 standard errors needed 21% more entries than 2.0, and 1.5 needed 3% more, with 54, 109
and 76 exact scores.

## Attempts

| Attempt | Gain by itself | Kept |
|---|---|---|
| Prefetch two lists ahead, one line for each line scanned | 163 → 71 µs | Yes |
| One list or three lists ahead | 6% and 3% slower | No |
| Prefetch into L2 only | 27% slower on a busy machine, equal on a quiet one | No |
| Non-temporal prefetch, to keep centroids in L2 | 0 to 2% | No |
| Two entries for each row ([partitioned-index.md](partitioned-index.md)) | 38% fewer entries | Yes |
| Stop by yield (below) | 18% fewer entries; 23% on MiniLM | Yes |
| Under cosine, route with the query scaled by 1.25 to 1.5 | 1% to 3% fewer entries; 13% to 18% on MiniLM | Yes, 1.4 |
| One 16-bit factor an entry instead of two | 10% fewer bytes, 5% more exact scores, recall 0.0007 lower | Yes |
| Exact scoring in batches of 32 instead of 16 | 1% | Yes |
| Removing duplicate candidates before scoring | None: the second read hits the cache | No |

## When to stop

Queries differ: one in a small topic needs a few lists, one in a large topic needs hundreds. We
recorded, for 1,000 queries, what each further list contributed, and replayed stopping rules. The
figures are the mean lists scanned at recall 0.96.

| Rule | Synthetic 64 | MiniLM 384 | Synthetic 768 |
|---|---|---|---|
| A fixed number of lists | 95 | 108 | 45 |
| By the centroid's distance over the k-th distance | 75 | 79 | 39 |
| By the centroid's distance over the first centroid's | 71 | 76 | 40 |
| By the share of the best 10 from the later half of the lists | 80 | 89 | 40 |
| By that share of the best 100 (the *yield*) | 69 | 75 | 38 |

Our first guess was a threshold on distance alone, without the count of lists. It saved 11% on the
synthetic data and cost 17% more on MiniLM. The yield needs no distances, so it works for any metric,
scale and filter, and for the centroid layers as well.

## A bug: queries whose neighbors were deleted

A test that deletes the 1,000 nearest rows of one query failed after an unrelated change. Over 40 such
queries on 1M rows, recall was 0.42. The nearest remaining rows form a thin shell, where thousands lie
within the error of the estimates, and the search kept only 140 candidates.

We first suspected too few lists. Retrying at a yield of 0.25 did reach 0.96, but doubled the cost of
ordinary queries. The better signal is a result that is worse than the best dropped candidate:

| Retry when worse by | Recall after the deletion | Cost to ordinary queries |
|---|---|---|
| 2 standard errors | 0.65 | none |
| 1 | 0.91 | none |
| 0.5 (chosen) | 0.99 | none |
| 0 | 0.99 | 7% |

Such a query now scans about 3,600 lists.

## What is still missed

At 64 dimensions a search takes 50 to 61 µs in most runs and took 38 in the best, depending on the
memory traffic of other tenants. So it misses the budget of 40.

At 384 and 768 dimensions the index costs more than half of Faiss's fast scan; see [the earlier measurements](../system/earlier-measurements.md).
A search at 768 reads about 13,000 lines, of which 60% are row entries and 16% float32 vectors, so its
floor is about 45 µs. The second entry of each row, which halves the work on MiniLM, gains nothing on
the synthetic data there, and makes each insert dearer. Besides the attempts above we tried lists of
160 instead of 256 entries (6% fewer lines), a lower margin (12% fewer float32 reads, no fewer lines)
and a lower minimum of lists (nothing). [search-in-process.md](search-in-process.md) continues
with scanning a part of the dimensions first.

## Instruction sets

The block kernels are written once against a 16-lane trait with AVX-512, AVX2, NEON and scalar
implementations. AVX2 has no byte dot product, so it sums 32 dimensions in 16 bits before widening.
That kept AVX2 within about 35% of AVX-512 at 64 dimensions, but at 768 a search took 210 µs against 67:
one-bit codes need 68 instructions a line, so the scan was compute-bound. Looking up two bits at a time
with a byte shuffle needs 36. On MiniLM it cut the scan by 27% and the search by 16%, measured as shares
of the profile. Its first version rounded ties upwards, which biased estimates by half a standard
error and added a third to the exact scores; the test against the scalar kernel caught it.

The NEON kernels pass their tests under QEMU and have not been timed.
