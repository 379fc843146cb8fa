# Bug: `status` showed a restarted node as ready too early

**Found by:** An independent tester of the operator's tools (a model).

**How it showed:** A rolling restart that waited for `ready` went through all index nodes without waiting.

**Cause:** The command printed a log node's last report, which for 5 s can be that of the previous process. A log node
was also shown as ready shortly before it voted.

**Fix:** The command asks each index node too, and both must agree. A log node is shown as ready only if it votes.

**Test:** `an_index_node_is_not_ready_by_the_report_of_its_previous_process`.

**Cost:** The command must reach the index nodes' URLs. A silent one delays it by 3 s.
