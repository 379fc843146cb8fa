# Bug 73: the first 1,000 harder queries missed the recall

Admitted in [continual-calibration.md](../decisions/indexes/continual-calibration.md), and reproduced by an independent tester (a model): 0.87 to 0.92.

**Cause.** The effort rose only after enough bad samples.

**Fix.** A search that is harder than the samples runs again at once with more effort. [Bug 72](rare-unfiltered-query-recall.md) has the
design and the cost. The script gives 0.991 for the first 1,000 queries, and at least 0.969 afterwards.

**Test.** `off_topic_queries_keep_their_recall_after_easy_traffic_and_a_restart`: 0.88 before.
