# Bug: on shards, a search for a row's own vector could skip the row's shard

Status: fixed

An independent tester of release 0.3.0 (a model) suspected it under `l2` with varied norms. On 6 shards, two of seven such data sets
showed it: 22 to 78 of 10,000 rows were not the best hit for their own vector.

**Cause.** Rows and queries weigh the cells with different bandwidths. With varied norms, training narrows that of rows to the nearest cell,
to keep the shards even. A short row's shard could then have too little of the query's weight. The calibration tolerates 1% of missed hits.

**Fix.** The last round of a search includes the shard that would be the query's home as a row, or all shards of its cell if that is divided.
With overlap the nearest shard has the row, so nothing is added. The assignment is unchanged, so this also holds for older layouts.
None of 140,000 such searches now misses.

**Cost.** On three data sets with ordinary norms, the mean of the shards asked is the same to three decimals. Without overlap, ranking the shards
takes 1 to 2 µs more on a saturated machine, where it took 8 µs at 64 dimensions and 16 µs at 384.

**Test.** `every_row_is_the_best_hit_for_its_own_vector`: 0.9935 without the fix.
