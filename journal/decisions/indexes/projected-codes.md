# Centroids and entries in a learned subspace

This replaces the two search paths of [candidate-reads.md](candidate-reads.md) by one.

## Problem

On one replica with 3M text-like rows of 768 dimensions, a search cost 420 to 720 µs, half of it in the scan of 33,000 entries of 52 bytes. Placing a row cost about 20 µs.
A cold search waited 2.8 times for 22 rows. Embeddings have 90% of their variance in a third of their dimensions, and the codes spent equal bits on all.

## Design

A tree of at least 768 dimensions under `cosine` or `l2` holds only *heads*: projections on 256 to 512 learned axes. Splits, training, routing and images are unchanged; they see shorter vectors.
An entry has 256 scanned signs, and a record of one cache line: its item, 448 more signs of the same residual, and the norm of the row's *remainder*. It takes 100 bytes instead of 108.

A search runs its rounds on estimates, and scores one batch at its end. Estimates share a bias, so they are compared with the tenth estimate. If the exact bound then exceeds that by more than is expected, the rounds are repeated with exact scores.

## One code a row, or one for each entry

A simulation ranked the 1,000 nearest of 230,000 MPNet rows by each code. Cells are the share of the top 10 among the best 14, 16 and 20.

| Code | Bytes | 14 | 16 | 20 |
|---|--:|--:|--:|--:|
| Before: 768 signs of the residual | 96 an entry | 0.934 | 0.955 | 0.973 |
| Residual, 256 axes at 3 bits | 96 an entry | 0.957 | 0.975 | 0.991 |
| **The same with the remainder's norm** | 98 an entry | 0.968 | 0.983 | 0.994 |
| Residual, 384 axes at 2 bits | 96 an entry | 0.966 | 0.981 | 0.993 |
| Residual, 384 axes at 3, 2 and 1 bits | 96 an entry | 0.975 | 0.988 | 0.996 |
| No centroid, 480 axes at 4, 2 and 1 bits | 124 a row, and 32 an entry | 0.982 | 0.991 | 0.998 |
| No centroid, 512 axes at 4, 3 and 1 bits | 144 a row, and 32 an entry | 0.990 | 0.996 | 0.999 |

The plan was one code a row, which saves about two reads at equal memory. It was not built. It needs twice the axes for each query and row, a second dependent cache miss for each candidate, and its own storage, image and erasure.
Its error also does not shrink with the residual, so tight clusters and flat spectra would have needed the entries' refinement as well. We dropped 64 of the 768 signs to fit a cache line; that saved 20 bytes a row and cost 0.8 reads.

## Reads

`index_benchmark`, at a fixed number of lists. The loss is against a margin of 4.6 standard errors.

| Margin | Text-like, 1M: reads; loss of recall | MPNet, 230,000 |
|--:|---|---|
| 1.0 | 14.1; 0.036 | 13.5; 0.033 |
| 1.4 | 16.4; 0.017 | 15.3; 0.018 |
| 1.9 | 19.7; 0.006 | 17.9; 0.007 |

**The target of 15 reads was missed on purpose.** On MPNet at recall 0.97, 16.7 reads needed 18,600 entries, and 20.9 reads 12,000. That is about 60 µs for four reads. We use a margin of 2.05, which grows with the work.
Of 100 searches, 97 to 99 have one batch.

## The remainder

Among a query's 40 nearest rows, the remainders hold 18% to 20% of the squared distance, and their error exceeds that of the codes. Three models of that distance were fitted to plain, noisy, off-topic and mixed queries:

| Correlation of the remainders | Bias, by kind of query | Result |
|---|---|---|
| Linear in the heads' distance, and at least 0.3 | 10% to 35% | 6% of the searches were repeated |
| Constant | | Searches with a bound from other shards missed 4.5% to 5%, so calibration doubled the strictness |
| **With the root of that distance** | −9% to 0% | Chosen. Exact bounds are also raised by 30% of that distance. |

A scan knows no remainders. Without a margin for their variation, off-topic queries missed over 1.8% at any effort, and calibration raised the strictness of all searches to 8.

## When axes are learned

A build learns them first. A stream starts in all dimensions and learns them at 16,384 rows, from 6,144 of them. It is reviewed whenever it has inserted as many rows as it had; a review reads 512 rows.
New axes mean a second tree, which takes three rows for each inserted one. That doubles the memory for a while, so above 4M rows only a rebuild changes the axes.

The share of the total variance is the wrong test: 50 clusters with isotropic noise pass it. So the heads must keep 72% of the distances between nearest neighbors of the sample; embeddings have 84% to 86%.
Other rows keep all dimensions and the earlier split codes, which are the one-plane case of the same format. So does `dot`, where no head bounds a score. Images of earlier releases therefore load unchanged.

Rows unlike the sample have long remainders. Those count towards their isolation, so a few such rows are found through the [outliers](outliers.md), whose tree has all dimensions. Many are found by wider margins, until the next review.

## Result

The machine's other cores were overloaded, and equal runs differed by up to 1.6 times. Old and new ran at the same time, once for each row, so trust the counts.

| Text-like rows, 1M × 768 | Before | After |
|---|--:|--:|
| `recall_matrix`, steady: recall; entries; rows scored | 0.988; 36,300; 40 | 0.981; 34,300; 22 |
| Its scanned MB; µs | 1.9; 322 | 1.2; 273 |
| Its bytes a row after the load; after a restart | 298; 264 | 331; 240 |
| A server on 3 cores, loading: CPU µs a row; index bytes a row | 123; 298 | 114; 277 |
| The same at 1,500 searches/s: cores of the searches; recall | 0.83; 0.985 | 0.83; 0.991 |
| The index alone, loading: CPU µs a row | 65 | 51 to 57 |
| The index alone, replacing an MPNet row: µs | 19 to 22 | 10 to 20 |

Those runs preceded two fixes: heads were not centered, and the samples of stored rows had eleven estimated hits. With both, the first row was 0.984; 36,100; 23, in 220 µs at another time.
Under `cosine` and `l2`, no cell of `recall_matrix` on MPNet was below 0.974. Off-topic searches there take 30 to 50 ms, as before.

The bytes after a load include blocks that the calibrator's searches had pinned. In a test with one pinned search, the index was three times as large. A sweep now frees such blocks; it was not measured in a server.

**The targets of 0.55 times the CPU for a search, and 0.4 times for a load, were missed.** A search at 273 µs touches about 1.6 MB, which one core reads in 110 to 160 µs. The bytes follow the number of entries, which the codes do not change.
At a fixed effort and recall 0.963, a streamed tree scans 32,000 entries and a built one 21,000, so the training of a load is the next step. These did not help it:

| Change | Entries at equal recall |
|---|---|
| Lists of 56 entries instead of 92 | 7% fewer, in 40% more lists |
| A penalty on long lists for both entries, or for the secondary one | 15% to 40% more |
| A routing scale of 1.8 instead of 1.4 | Equal |
| Signs instead of 2-bit codes for centroids | 13% to 15% more |
| A weight of 1 instead of 3 for the orthogonality of secondary entries | 12% fewer on text-like rows, and about as many more on MPNet |
| Six iterations for an area, or areas of a quarter | Equal |
| 320 axes, with as many bits | About equal, in longer entries |

## The limits of the stopping rule

On-topic searches among text-like rows miss 1.4% under a limit of 4%. We expected a higher limit to be free, and replayed the calibrator's traces. Cells are the missed share and the work.

| Limits for all hits; for half of them | Text-like: stored rows | Mixtures | MPNet: stored rows | Mixtures | Topics × 64: stored rows | Off-topic |
|---|---|---|---|---|---|---|
| 0.04; 0.001 | 1.4%; 6.6 | 4.5%; 8.8 | 2.0%; 3.2 | 3.3%; 4.6 | 3.0%; 3.5 | 3.7%; 35 |
| 0.04; none | 1.6%; 6.0 | 4.7%; 8.4 | 2.2%; 2.7 | 3.5%; 4.3 | 3.0%; 3.5 | 3.9%; 34 |
| 0.06; 0.004 | 1.8%; 4.5 | **5.7%**; 6.2 | 2.6%; 2.4 | **5.2%**; 3.0 | 3.8%; 2.6 | **5.3%**; 26 |

The hard kinds already miss about as much as the limit. So a mean of 0.97 for on-topic searches would break the recall of 0.95 for mixtures, unless a new feature tells them apart.
Only the second limit was raised, to 0.002. Between clusters of 25 rows, 0.03% of the searches then had a recall under 0.5. Under `dot` it was 0.12% to 0.14%, so that metric keeps 0.001.

## Near-duplicates

Among 65,000 rows that are one vector plus isotropic noise, heads keep a third of the differences. Estimates then correlate with distances by about 0.55, and a recall of 0.95 needs a third of the rows scored exactly.
**Such a search became dearer;** see [the bug](../../bugs/near-duplicates-make-searches-slow.md).

Rows above a cosine of about 0.999 have nearly equal heads after rounding, so their lists are ranked by chance. The model often ended such a search after its first round, at a recall of 0.5 to 0.85, in three of four seeds.
A search now continues until a round has no list that near. Seven seeds then had 1.0.

## Groups of similar rows

An independent tester (a model) wrote 20 groups of 500 similar rows into 40,000 MPNet rows. Searches within the groups had a recall of 0.74 to 0.80, where 0.4.0 had 1.0. Such rows are far nearer to each other than to their centroid,
so their codes have one large error in common. The tenth estimate was then far below the tenth distance, and excluded true neighbors. Now the exact distances raise that bound by up to four standard errors.
If the standard error exceeds a tenth of the hits' distance, the rounds are repeated against exact distances alone. Cells are the recall and the scored rows at a fixed work, for groups of 400 rows at a center plus a multiple of an MPNet row or of noise.

| Rule | Ordinary queries | 0.03 times a row | 0.1 | 0.3 | 0.05 times noise |
|---|---|---|---|---|---|
| Before | 0.984; 21 | 0.722; 72 | 0.981; 34 | 0.929; 36 | 0.705; 263 |
| The raised bound, and a repetition above 0.25 | 0.984; 21 | 0.989; 110 | 0.986; 35 | 0.943; 37 | 0.998; 397 |
| **Exact distances alone above 0.1** | 0.984; 21 | 0.991; 111 | 0.992; 40 | 0.975; 62 | 0.999; 397 |

## On an idle machine

The commit by itself (0cd92542 against 1575ad71) alternated three times on one 8-core replica, with 2M text rows in memory.

| | Before | After |
|---|---|---|
| Cores at 6,000 searches/s, 25 s after the load | 2.39; 2.18; 2.33 | 2.53; 2.30; 1.97 |
| Then at 12,500 searches/s and 30,000 writes/s: cores | 7.29; 7.46; 7.33 | 7.73; 7.39; **6.35** |
| Their search p99, ms | 236; 627; 350 | 360; 219; **23** |
| Their recall | 0.986; 0.987; 0.988 | 0.989; 0.993; 0.981 |
| Index bytes a row | 289; 295; 290 | 254; 273; 272 |

Only the run with a recall of 0.981 gained. In one of two runs of `recall_matrix`, the first fit, of 256 samples, found a lower bound of 1.9% for the final misses of one origin, against a limit of 1.8%. That doubled the strictness for good,
and a search then scanned 62,000 to 69,000 entries instead of 36,000 to 38,000. We take that to be the cause here too. Below 512 samples, that test now needs two standard errors instead of one.
With that and the [split of long lists](long-lists.md), the same seed scanned 29,000 entries at a recall of 0.98 in one run, and no cell on MPNet was below 0.966.
