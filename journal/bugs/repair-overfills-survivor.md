# Bug: a repair takes a surviving index node past its memory limit

Found by an independent tester of the sharding fixes (a model). It reached 107% of an injected limit, and writes were
refused, as in 0.2.0.

**Cause.** A repair's estimate omits the attribute index.

**Fix.** Counting the whole estimate of that index [blocked repairs](array-estimate-blocks-repair.md). It now counts only
as far as the report of every node confirms it, and only against 90% of the memory, where the node would discard a copy
anyway. A node's first copy is exempt, so a spare always tries.

**Cost.** Without a spare, the shard stays unavailable until its node returns, and the status names the missing memory.
The first version also [refused repairs that fitted](fitting-repair-is-refused.md). A repair that is expected to end between 80% and 90% still proceeds, and can
raise the alarm.

**Tests.** `a_repair_counts_the_attribute_index_that_the_reports_confirm` failed without the fix.
`a_spare_takes_a_lost_shard_whatever_memory_was_reported` covers the exemption. The script passes, with a peak of 57%.
