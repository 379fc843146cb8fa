# Bug 81: a rebuilt graph served before it was calibrated

Found by an independent tester of files (a model): 0.75 to 0.82 for the first searches on sparse rows under `dot`.

**Cause.** An index without samples was searched at the highest effort, at which a graph can still miss rows.

**Fix.** A collection with a graph is scanned exactly until it is calibrated, after a load as after a rebuild. The script passes.

**Cost.** Exact scans for those seconds.

**Test.** `a_graph_is_not_searched_before_it_is_calibrated`, which failed before. It checks the plan.
`a_rebuilt_graph_keeps_the_recall_before_it_is_calibrated` checks the recall, which is 0 if the uncalibrated graph is searched.
