# Bug 50: an index node's memory alarm outlasts the deletion of 60% of the rows

Status: open

Found by an independent tester of the limits (a model). Upserts stay refused in the whole cluster.

**Cause.** Freed slots stay resident, and only a log node's alarm allows for their reuse.

**State.** No fix was tried.

**Test.** `tests/known_bugs/timing_dependent/index_node_alarm_ignores_deletes.py`, as an expected failure.
