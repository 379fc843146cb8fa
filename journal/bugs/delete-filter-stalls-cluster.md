# Bug 34: one `delete_filter` with `$ne` stopped all writes for 4.5 s

**Found by:** An independent tester of queries (a model).

**Cause:** The apply thread asks the attribute index for candidates in one step, and each negated condition visited
every distinct set of attribute names.

**Fix, cost and test:** Those of [the same bug in reads](optional-attributes-block-reads.md). With that fix the
script passes: the slowest write to another collection took 0.05 s during the delete, and 0.03 s before it.
