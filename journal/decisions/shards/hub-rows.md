# Rows that every shard stores

## Problem

A *hub* is a hit for queries all over the collection. The limit on the shards asked is learnt from past searches, so a
[new hub was missed](../../bugs/new-hub-rows-missed-on-shards.md) by thousands of them.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Reset the calibration after an unusual write | Every coordinator must learn of the write before its watermark. Afterwards every search asks the hub's shard. |
| One shard for hubs, which every search asks | Doubles the requests of ordinary searches |
| Every shard stores rows far from all cells, or of unusual norm | A new topic is far from all cells and is no hub. The mean of some of the topics can have an ordinary norm. |
| Every shard stores rows that rank high for unusually many centroids | Chosen. Such a row is an [overlap row](shard-overlap.md) in all other shards, so streams, checksums and merges needed no change. |

For each cell, training records the distances within which 1/512, 1/32 and 1/4 of the rows lie. A row's assignment already scans all cells, and now
counts those for which it is within each distance. It is a hub if a count exceeds that of all but 1% / shards of the sample by a tenth.
The three shares were chosen by reasoning, and not measured one by one.

## Measurements

Shards answered exactly. The data were 13 synthetic sets of 16 to 768 dimensions under all three metrics, on 6 shards. Each got 22 kinds of new rows,
such as multiples of ordinary rows, means of several and points toward the mean, and then 1,000 searches at `k` 1 and 10. One run each:

| New rows | Routing recall before | After |
|---|--:|--:|
| 200 of three times the norm, `dot`, 64 dimensions | 0.782 | 1.000 |
| 200 of 1.6 times the norm, `dot`, 768 dimensions with a common offset | 0.320 | 1.000 |
| One of 30 times the norm there, `k` 1 | 0.245 | 1.000 |
| 200 near the mean, `l2`, 768 dimensions | 0.714 | 1.000 |
| 500 means of 16 rows, `l2`, 256 dimensions | 0.818 | 1.000 |
| 200 long rows in random directions, `dot`, 12 topics, `k` 1 | 0.809 | 0.835, then 1.000 |

The last was the only case below 0.975. The wrong guess was that centroids can stand in for all queries: these rows win through a query's
deviation from its centroid. So under `dot` the norm has a threshold too, by the same rule.

## Cost

- On 6 shards, 0.01 to 0.24% of ordinary rows are hubs. Searches ask as many shards as before, or fewer under `dot` with varied norms (4.97 instead of 5.77).
- On a saturated machine, a log node assigns a row of 64 dimensions in 11.2 to 12.2 µs instead of 8.7 to 9.7. One pass for all three counts was not tried.
- A placement grows by 16 bytes a cell. Clients do not receive those, so the encoding that they parse is unchanged.
- If most new rows are hubs, as after a change of scale under `dot`, each shard grows as fast as one does during the import of a single topic.
  The planner trains again once the mean row is in 1.5 shards.

Hubs that are common in the sample count as ordinary rows. The prior and the samples of the shard limit cover those. If all of them are deleted and the limit falls,
later ones could be missed again until it recovers; that was not tested.

`own_row_is_returned_from_a_shard_that_is_not_asked` used a long row under `dot`, which no search skips any more. It now uses a row of another topic
that shares the query's noise, with the same assertions.
