# Bug: a count or scan runs for seconds past its timeout_ms

Found by an independent tester of the limits (a model), with [many lists on an array](delete-filter-with-lists-stalls-cluster.md).

**Cause.** Reads checked for cancellation after a fixed number of rows, whatever the filter cost.

**Fix.** Counts, scans, vector searches and text searches derive that number from the filter's estimated cost, down to one row.

**Cost.** Filters with over 5,000 operands, or with `$match`, read the clock more often.

**Test.** `reads_with_a_costly_filter_check_for_cancellation_every_few_rows`.
