# Bug: a purge leaves centroids that are quantized copies of a deleted vector

Status: fixed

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

**Fix.** No saved index gets a mean of fewer than six distinct vectors, and no layout one of fewer than three, so a purge need not know which rows a centroid came from.

- In an index, such means were the first list of each layer and band, which in the upper layers could last forever. They stay in memory, but a save skips them, and a load inserts their items again.
  A bulk build counts a repeated vector once, and drops smaller clusters.
- A layout counts a repeated vector once, also in its center. A cell of one or two vectors gets the mean of the three nearest other rows.
  A minimum of six changed most cells of a small layout, and made a search among 200 rows ask a distant shard.

**Limits.** Centroids of earlier releases stay until a rebuild or a rebalance. A mean still resembles its rows if they are nearly equal, or one is far longer than the rest.

**Tests.** `no_saved_centroid_is_a_copy_of_a_row`, and `tests/known_bugs/fixed/purge_leaves_centroid_of_deleted_row.py`, which fails on 0.4.0.
