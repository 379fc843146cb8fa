# Bug: after a power loss, a single node misses the loss of its log's end

Status: open

Found by an independent tester of the membership fixes (a model). With an older `flushed-end` and a truncated segment,
the node served 294 of 500 rows.

**Cause.** `flushed-end` is never flushed.

**State.** No fix was tried. Flushing it would add a second fsync to each commit.

**Test.** `tests/known_bugs/deterministic/power_loss_hides_lost_log_tail.py`, as an expected failure.
