# Bug: a learner disabled the guard for damaged rows of a single node

Found by an independent tester of operations (a model). A single node had one damaged string, and `member add` waited. An update of that row, or a delete by `$match`, then blocked all reads and writes.

**Cause.** The guard, the steps of a staged write and the repair counted the learner as a peer. It could never answer, because its transfer needed the same row.

**Fix.** All three ask whether the node is the only voter. A repair still tries the learners, but does not wait for them. The learner's log says why its transfer fails.

**Cost.** A sole voter refuses such a write even if a learner has the row, until the repair that this starts is done.

**Test.** `tests/known_bugs/fixed/learner_disables_damaged_row_guard.py`.
