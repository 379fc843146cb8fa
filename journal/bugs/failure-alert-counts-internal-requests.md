# Bug: `TidegateRequestFailures` counted requests between nodes

**Found by:** An independent tester of the operator's tools (a model).

**How it showed:** With one lagging log node the ratio was 0.37%, although no client request failed.

**Cause:** The rule summed all operations, including refused `PullChanges`. Heartbeats also diluted real failures.

**Fix:** Both sums select the operations of applications.

**Test:** `the_failure_alert_counts_exactly_the_operations_of_applications`.

**Cost:** None.
