# Bug 74: recall was 0.86 after a mass delete

Found by an independent tester of queries (a model).

**Cause.** With fewer than `k` rows left in a topic, the same queries need far more effort than their samples did.

**Fix.** Their hits are then more distant than those of the samples, so the strata of [bug 72](rare-unfiltered-query-recall.md) repeat them
with more effort, at the cost given there. That does not depend on how much of the collection is deleted. The script gives 0.999.

**Test.** `recall_holds_right_after_most_rows_are_deleted`: 0.88 before.
