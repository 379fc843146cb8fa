# Bug 35: a rebalance at 56% of memory made every replica discard its serving copy

Found by an independent tester of the shards (a model). Nodes reached 120% of their limit, and no copy was ready for 31
of 60 s.

**Cause.** The planner's estimate omitted the attribute index and ignored the reported memory. At 90%, any copy that
received an upsert discarded itself.

**Fix.** The estimate adds 24 bytes for each attribute value; the tester's figures give 16 to 39. Beside another layout,
a node's use is the larger of the estimate and its report. The report is not used otherwise, because it includes other
processes and would block repairs. At 90%, copies of other layouts are discarded at once, and the active layout's copies
wait until those have closed.

**Cost.** More changes of layout go replica by replica. With one replica, more wait for memory. If a new copy still
outgrows the estimate, it is rebuilt with a growing delay, and the change does not end until there is memory.

**Tests.** `a_node_that_uses_more_memory_than_estimated_gets_no_second_layout` and
`a_node_without_memory_discards_the_next_layout_and_keeps_serving` failed before the fix. The script passes, with a peak
of 458 of 632 MiB and no failed request.
