# One ranking and one path for every search

## The ranking

**Problem.** A node ranked slots by distance and a coordinator ranked hits by score, with [different rules for ties](../../bugs/own-row-loses-ties.md).
Both matched on the vector metric, so groups and text scores would have been written twice.

**Decision.** `Collector<K, T>` keeps the best item of each key, for the best k keys. Removing duplicate rows and keeping one hit a group are then
the same operation with different keys. It knows only a distance, lower first; `ScoreScale` converts that to a score.

| Rejected by reasoning | Why |
|---|---|
| Rank by the float32 score | Tiny dot products underflow to one score, and the index needs their float64 order. |
| A sorted vector without a hash table | Finding a duplicate is linear, so k = 1,000 is quadratic. |
| Collect whole groups in one pass | It cannot be merged: a shard drops the second hit of a group that is not among its own best k. |

For groups of several hits, the intended design has two rounds: find the k groups with the group's value as the key, then fill them with filtered searches.

## The path

**Problem.** A client's search had three paths: unsharded, routed to a local copy, and coordinated. Single and batch requests each implemented
two traits. Parsing a filter again during an upgrade had to be written four times.

**Decision.** `ClientSearch` in `crates/node/src/reads/search/mod.rs` runs a first round on a local view, and asks other shards only if that is not the
answer. Without a shard map the first round is the last. `CoordinatorSource` is gone, `SearchOperation` replaces `SearchRead` and only lists a
message's searches, and searches no longer implement `LocalRead`. The code is no shorter.

| Option | Result |
|---|---|
| Give an unsharded node a layout of one shard and use the coordinator | Rejected by reasoning. It adds a lock, a plan and retained history, and the only copy cannot be hedged. |
| Pass the gate in the batch even if no local copy can be used | Tried. `reads_served` then rose before the searches counted as in flight, and `a_stream_that_is_not_read_does_not_block_other_searches` failed 7 of 12 runs, against 0 of 12. |

## Cost

Thousands of instructions for one top-10 search, in the whole process, by Callgrind. The collection has 200 rows of 64 dimensions, so that fixed costs
dominate, and the token names 16 rows. Each cell is the range of three runs of 2,000 searches. A frame holds four searches. The sharded columns
measure the index node of a layout with one shard.

| Build | Unsharded, framed | Unsharded, HTTP | Sharded, framed | Sharded, HTTP |
|---|--:|--:|--:|--:|
| Before | 113.5–113.9 | 187.4–188.2 | 116.8–117.0 | 199.7–200.0 |
| With the first collector | 119.5–120.4 | 191.0–191.2 | 120.7–121.6 | 213.9–214.5 |
| And the one path | 117.8–119.1 | 192.5–192.8 | 121.7–123.1 | 215.6–215.9 |
| Before, measured again beside the next row | 112.2–112.4 | 186.8–187.0 | 115.7–116.0 | 199.1–199.4 |
| And the two changes below | 113.3–113.5 | 188.4–189.5 | 117.3–117.9 | 200.2–200.8 |

The guess that a rank of a float and a flag would cost nothing was wrong: it added about 3,500 instructions. One integer as the rank, with
inlined comparisons, recovered that. Passing a single shard's hits through without ranking them again saved about 11,000 more in the last column.
Between 1,000 and 2,000 instructions remain, which is 1% of this small search.

Under Valgrind the binary must be built with `--features rustix/use-libc-auxv`. Otherwise rustix reads a vDSO that Valgrind has unmapped.
