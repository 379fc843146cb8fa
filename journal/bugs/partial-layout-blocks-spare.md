# Bug: an incomplete layout filled the spare, and a lost shard was never rebuilt

Found by an independent tester of the sharding fixes (a model).
After a rebalance that did not fit, one node's death failed every search.

**Cause.** Nothing took back the copies of a next layout that could not be completed.

**Fix.** While the next layout lacks a shard, an active shard without a live copy evicts that layout's copies from one
node. A next layout that has all shards stays, because it restores the searches too. A shard that still has a copy in
any replica evicts nothing.

**Test.** `a_lost_shard_evicts_the_copies_of_an_incomplete_next_layout` failed before the fix. The script passes.
