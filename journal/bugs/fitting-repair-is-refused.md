# Bug: the planner refused a repair that fitted

Found by an independent tester of the sharding fixes (a model). Rows had 70 tags, half of them were deleted, and two index nodes
used 48% of their memory. After one died, all searches failed, although a repair ends at 66%. No release has this bug.

**Cause.** The [limit on repairs](repair-overfills-survivor.md) took a node's resident memory, with its freed slots,
as confirmation of an overestimated attribute index.

**Fix.** Each copy reports the measured size of its attribute indexes in `CopyReport.attribute_index_bytes`, and a repair counts
no more than the smallest report. That only lowers the estimate, so it refuses no further repair.

**Cost.** Earlier releases report 0. While one of them has a ready copy, repairs ignore the attribute index, as in 0.2.0.

**Test.** `resident_memory_does_not_confirm_an_overestimated_attribute_index` failed without the fix. The script passes.
