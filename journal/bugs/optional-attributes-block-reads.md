# Bug 34: negated conditions over optional attributes delayed other collections' searches

Found by an independent tester of queries (a model). Two such searches a second took another collection's p99 to 270 ms. This entry covers the reads.

**Cause.** Each condition that a missing attribute passes visited every distinct set of attribute names, here about one a row, without yielding.

**Fix.** A selection visits at most 32,768 such sets. Further conditions are tested on the rows, which yields. In the script, on a busy machine, the p99 is
26 ms beside the filter and 30 ms alone.

**Cost.** In such collections, a selective `$ne` or `$exists: false` is no longer answered from the index.

**Test.** `a_selection_visits_a_bounded_number_of_shapes`, which failed before.
