# Bug: an overestimate of arrays blocked the first layout

Found by an independent tester of the sharding fixes (a model).
A copy of 84 MiB was estimated at 416 MiB, so an index node with 500 MiB never got it.

**Cause.** The [earlier fix](array-estimate-blocks-repair.md) limits the estimate by the memory of ready copies, and
there are none before the first layout. No release has this bug.

**Fix.** The first layout is assigned without the estimate of attribute indexes, as in 0.2.0.

**Cost.** As in 0.2.0, a first layout of rows with many distinct values can take more memory than planned.

**Test.** `an_overestimated_attribute_index_does_not_block_the_first_layout` failed before the fix. The script passes.
