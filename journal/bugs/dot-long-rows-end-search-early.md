# Bug: under `dot`, a few long rows lowered the recall of filtered searches

Found by an independent tester of the clients (a model). With 5 rows of 100 times the norm among 150,000, searches whose filter rejected their
own topic had a recall of 0.69 to 0.83, while the metric showed 0.97. Deleting the topic could do the same. Release 0.2.0 has the bug too.

**Cause.** The stopping rule measured dot products in units of the norm of the best list. A long row's list is the best one for most queries,
and in its units every other list seemed too distant. The rule of the mean hit rank usually hid that, but not when the hits came from the scan of their band.

**Fix.** If the last hit is two or more bands shorter than the best list, its band sets the unit. The script now has 1.000 in three runs, and 0.983 to 0.992 with deletes.

**Cost.** One norm for each round of a search under `dot`. On 70,000 unnormalized sentence embeddings, the recall at each effort is within 0.002 of what it was.
A second tester (a model) gave half of the topics of 300,000 × 384 rows four times the norm. Queries on the other topics then took 5.2 to 5.8 ms of CPU
instead of 1.0 to 1.2, at the same recall, probably because the long lists all seem nearer than the hit. We kept the fix, because missing rows are worse.

**Test.** `one_long_row_does_not_end_a_search_early_under_dot`: 0.467 before.
