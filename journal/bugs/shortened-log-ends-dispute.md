# Bug: a damaged replica ends its dispute when the opponent loses the end of its log

Found by an independent tester of the store fixes (a model). With one replica down and the other two in a dispute, the intact one
restarted with a flipped bit near the end of its log, or from a copy of its directory. The damaged one became `consistent`
and sent its wrong rows to the others. It was a regression of [this fix](dispute-outlasts-emptied-opponent.md).

**Cause.** Any log that ended before the opponent's former position counted as an emptied disk.

**Fix.** Log positions no longer count. A node that starts with neither a checkpoint nor a log entry draws a random id,
and keeps it only in memory. A dispute stores the id from the opponent's report, and ends when the opponent has another
one or is still empty. No copy of a directory has such an id.

**Rejected.** Asking whether the opponent still records the dispute missed a copy from before it. A stored id would
make a copy from before an earlier emptying look new, and a stored creation time depends on the clock.

**Cost.** If the emptied replica copies a lagging one and restarts before the other has reached it, it must be emptied
again. The id needs cluster version 3.

**Tests.** `a_dispute_outlasts_the_loss_of_the_opponents_last_entries`,
`a_dispute_outlasts_a_rollback_of_the_opponent_to_before_its_start`.
