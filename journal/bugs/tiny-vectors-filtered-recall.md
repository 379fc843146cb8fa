# Bug 78: filtered recall on tiny vectors was 0.005

Found by the independent testers of queries and of files (models), with components near 1e-25.

**Cause.** The squared norms of the filter codes underflowed, so their lower bounds meant nothing. Partial indexes also rounded the distance bound to float32.

**Fix.** A scan scores every match if the query's squared residual underflows, or under `dot` if the hits can be rows whose norms do.
Partial indexes get the precise bound. Both scripts pass.

**Cost.** Such searches gain nothing from codes.

**Test.** `code_scans_keep_the_recall_on_tiny_rows_or_queries`: 0.03 before.

That test once timed out under load. Under `l2`, calibration chooses exact scans for these rows, and those request no codes. If it finished before
the first searches, the test waited for codes forever. It now accepts either plan, and `a_code_scan_keeps_the_recall_if_squared_norms_underflow`
scans the codes without the planner: 0.007 without the fix.
