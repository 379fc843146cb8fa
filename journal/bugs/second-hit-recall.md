# Bug: recall at `k` 2 stayed at 0.93

Found by an independent tester of the recall fixes (a model). Each query was a stored row, and its second hit lay apart from the next eight.

**Cause.** The fix of [bug 75](small-k-recall.md) measured only the best hit and all 10.

**Fix.** The samples and the audit measure each `k` from 1 to 9, and a stratum takes the highest effort of these. The script gives 0.98.
For such searches, the samples are also divided by the distance of the best hit.

**Not fixed.** That division was also meant for recall at `k` 1 right after other traffic. It passes
`an_isolated_best_hit_is_found_after_queries_near_stored_rows` (0.936 before), but the tester's larger case gave 0.87, 0.87 and 0.98 for successive sets of 1,000 searches.

**Cost.** On two sets of 60,000 rows, a search for 5 hits took 1.10 to 1.26 times the CPU of one for 10, against 1.01 to 1.23 before (test build, loaded machine).

**Test.** `an_isolated_second_hit_is_found_if_the_query_is_a_stored_row`: 0.943 before, at least 0.981 in 12 runs after.
