# Bug: one write larger than the index nodes' free memory makes them discard their copies

Found by the developer (a model) who fixed [oversized restores](oversized-restore-stops-searches.md). Two index
nodes used about 50 MiB each, 70% of an injected limit. One write of 10,000 vectors with 1,536 dimensions was
acknowledged. Both nodes discarded their copies, and a search of another collection failed.

That happened in 4 of 5 runs with concurrent small writes, and in 2 of 5 without.

**Cause.** Admission counts the earlier writes that the index nodes have not reported yet, but not the write that it
admits.

A staged write was also counted when its parts were logged, so a report could seem to cover it before its commit.

**Fix.** The store counts rows at their commit. A write reserves its own size, and that of the rows that it updates, until it
ends. A staged write does so again before its commit. The shard's last serving copy now takes rows up to 95% of the memory, because
admission aims at 90% and had no margin. "Last" is the first serving copy in the map, since all can fill up together.

**Cost.** A write is refused while five times its size exceeds the memory below 90%, even if it would fit. Below the alarm, that
needs a node under 1.6 GiB for an upsert of 32 MiB. The message names the size that is accepted. Writes that commit through different log nodes at the same moment do not count each other.

**Tests.** `one_write_that_could_exhaust_the_index_nodes_is_refused` and `the_last_copy_takes_rows_until_its_memory_is_critical`.
