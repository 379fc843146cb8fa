# Bug: searches skipped shards by a limit that unlike searches had set

Status: fixed

Found by independent testers of sharded searches (models), in three forms.

| Searches | Recall | Whose samples they used |
|---|--:|---|
| Rare ones near a deleted or a small topic | 0.52 to 0.84 | Those of queries whose hits lie in their own cell |
| Rare ones with `{"team": {"$ne": t}}` | 0.87 to 0.92 | Those of `{"team": t}` |
| Varied ones, after three queries were repeated | 0.90 to 0.94 | 250 copies of those three |

**Cause.** A coordinator applied a limit to searches that its samples did not represent. All filters shared a class. The class of plain searches was bounded by one radius
for the collection, which 1% of outliers raise to the distance between topics. And each copy of a query counted as a sample.

**Fix.** A search uses only the samples of similar searches, and asks every shard while there are none.

- The [key of a calibration](../../crates/shard/src/probing/mod.rs) has the filter, and the distance of the k-th hit relative to that of the query's nearest cell. A node keeps 4,096 calibrations.
- [Samples are stratified](../../crates/shard/src/probing/calibration.rs) over 256 regions of the cells. A limit applies only in regions with a recent sample. After the first 300, a further sample from
  such a region can raise the alarm, but does not move the limit.

Never going below the layout's prior was rejected: the prior is far too wide for a large collection, and too narrow for a filter or a large `k`.

**Cost.** A search with a rare or a changing filter asks every shard, as do the later rounds of a grouped search. Other classes take longer to calibrate, and are sampled twice as often.
The table has the mean shards asked of 8, before and after the fix, for 12,000 rows in 200 separate topics. With overlapping topics, both asked 7 or more.

| Searches | The first 1,000 | The next 5,000 | The next 2,000 |
|---|--:|--:|--:|
| `k` 10 | 1.38, 1.58 | 1.02, 1.08 | 1.02, 1.05 |
| `k` 30 | 5.29, 6.39 | 1.44, 2.20 | 1.14, 1.32 |
| One filter that passes 91% | 5.50, 6.16 | 1.84, 2.27 | 1.50, 1.63 |

**Tests.** Three in `crates/shard/src/placement/tests/mixed_traffic.rs`, with recalls of 0.83, 0.96 and 0.96 before the fix.
