# Bug: an overestimate of arrays kept a spare from rebuilding a lost shard

Found by an independent tester of the sharding fixes (a model).
A copy of 75 MiB was estimated at 416 MiB, so every search failed after its node died.

**Cause.** The [fix of bug 35](rebalance-discards-serving-copies.md) added 24 bytes for each value, although values
that many rows share take far less. The estimate was a hard limit for repairs too. No release has this bug.

**Fix.** Copies of the active layout are assigned without that term, as in 0.2.0. For a new layout, it counts only up to
the highest use that a node reports for its share of the rows. `--shards auto` still counts all of it, so it can choose
more shards than such rows need.

**Tests.** `an_overestimated_attribute_index_does_not_block_a_repair` and
`a_next_layout_needs_room_for_the_attribute_index_up_to_the_reported_memory` failed before the fix. The script passes.
