# Bug: a damaged replica ends its dispute when the opponent loses the end of its log

Status: open

Found by an independent tester of the store fixes (a model). With one replica down and the other two in a dispute, the intact one
restarted with a flipped bit near the end of its log, or from a copy of its directory. The damaged one became `consistent`
and sent its wrong rows to the others. It was a regression of [this fix](bug-dispute-outlasts-emptied-opponent.md).

**Cause.** Any log that ended before the opponent's former position counted as an emptied disk.

**Partial fix.** A node's description lists its opponents. One that still records the dispute has kept its rows, so its shorter
log ends nothing. The test is `a_dispute_outlasts_the_loss_of_the_opponents_last_entries`.

**Still open.** A copy of the directory from before the dispute has no marker, and looks like an emptied replica that has copied a
lagging one. Rolling the intact replica back that far therefore spreads the wrong rows, as emptying it would. Telling the two apart
needs a durable id of each directory, stored with the dispute. That is untried. Keeping the dispute while the opponent reports
missing entries was tried. It stops this case, but three tests then show that emptying a replica no longer ends its dispute.

**Script.** `tests/known_bugs/timing_dependent/rollback_before_dispute_spreads_wrong_row.py`.
