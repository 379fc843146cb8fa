# Bug: the write limit of a shard counted no memory for collections

Found by an independent tester of the shard fixes (a model). While an index node with 150 MiB was paused, 7,000 collections of 10 rows were
accepted. The node then reached 227 MiB and kept discarding the only copy, so all searches failed.

**Cause.** The limit counted only row versions. A collection takes an index node about 20 KB when it is created, and 24 KB more with its first row.

**Fix.** Each of the two events counts as 6 KiB of written rows, which stands for 30 KiB of memory.

**Cost.** Fewer new collections are accepted during an outage of a shard.

**Limits.** The count is still an estimate for one copy. Creations that are in flight reserve only their commands' size. The tester once saw rows of
2 dimensions in a `graph` take about 350 bytes each where 270 are counted, which this fix does not change.

Deleting a collection returns nothing to the limit, as deleting rows does not: a copy keeps both for its history, and only its report shows what it has freed.
With the same node paused, cycles of creating, writing and deleting a collection are therefore refused after about 2,000. That is conservative, since the node then
peaked at 48 MiB. Deletes were still accepted, and writes resumed 0.3 s after the node did.

**Test.** `written_bytes_include_the_overhead_of_a_collection_and_of_its_first_row`.
