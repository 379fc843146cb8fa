# Bug 79: the graph's recall on tiny vectors was 0.004, and the metric said 1.0

Found by an independent tester of queries (a model).

**Cause.** The graph's float32 distances were all zero, and so were those of the audit that should have noticed.

**Fix.** The audit compares precise distances. A search whose last hit underflows in the units of its index is scanned exactly. That also
covers tiny rows beside ordinary ones in the partitioned index. The script gives 1.000.

**Cost.** Such searches are exact scans.

**Test.** `recall_holds_on_tiny_vectors_alone_or_beside_ordinary_ones`: below 0.04 before, for both kinds of index.
