# Bug: a purge leaves centroids that are quantized copies of a deleted vector

Status: open

The manual stated this limit, and a developer (a model) confirmed it on real files. One distant row, or 100 rows with one distant vector, were deleted and purged.
The signs of all 64 components could still be read from a saved index, in 8-bit codes of the rotated vector, and from the layout in the log node's manifest, in 4-bit codes.

**Cause.** A centroid is the mean of the rows that its cluster had at training. It is never changed, and nothing records which rows those were.

**Attempt.** A prototype outside the product drove real nodes: it retrained by `shards rebalance --wait` or `rebuild`, and then purged until no file had the vector.
One run each, on an overloaded machine, with 100,000 × 64 rows:

| Cluster | Plain purge | With retraining | Peak memory of the nodes with the index |
|---|---|---|---|
| One node | 0.9 s; 0.4 s of CPU | 16 s; 4.1 s of CPU. The purge right after `rebuild` still left the vector. | 151 MiB instead of 139 |
| 2 shards on 2 index nodes | 1.1 s; 0.2 s of CPU | 46 s; 21 s of CPU | 283 MiB instead of 222 |

It removed every copy, but was not adopted. No node knows whether a centroid came from a deleted row, so every purge after any delete or overwrite would have to retrain.
That includes the periodic ones, about every 40 minutes. Its work grows with all rows instead of the deleted ones, and it cannot finish on a cluster without memory for a second layout.

**Considered.** These were not built.

- A layout's centroids decide the shards of every row, on every replica. Changing one needs a new layout, for which the index nodes build all copies again beside the old ones.
  A purge would have to wait for that, and would fail without the memory for it.
- The entries of a list are offsets from its centroid, and the upper layers are trained on those centroids. Replacing the lists that have lost a row would encode most of the index again
  at every purge. Removing the saved index would not suffice, because the next save writes the same centroids.
- Training without isolated rows would not cover a repeated vector, or the layouts and indexes that exist.

**Workaround.** Run `tidegate shards rebalance`, wait until the new layout has served for a minute, and purge again. That left no copy in any file. A purge within 25 seconds
still found the old layout stored. Without shards, `tidegate rebuild` and a purge after it has finished left none either.

**Test.** `tests/known_bugs/deterministic/purge_leaves_centroid_of_deleted_row.py`.
