# Bug: a write that needed a row which was damaged on all replicas blocked the log

Status: fixed

A lead of an independent tester (a model), who saw searches blocked for 56 s. A developer (a model) reproduced it: after an update of such a row, no write committed, not even the row's delete.

**Cause.** Only a sole voter refused a write that needs a damaged row. In a cluster it entered the log, and each apply thread waited for a peer's copy.

**Fix.** Every accepting node verifies the rows of an update or a `delete_if` first. In a cluster, damage starts the repair and gives `UNAVAILABLE`, so clients try another replica.
A step of a staged write still waits for a repair, but fails with `UNAVAILABLE` if the peers that answer have no intact copy.

An independent tester of this fix (a model) found four regressions, which are fixed. The check preceded the replay of a start, and so refused the update of a row that had been overwritten.
It also refused an update that replaces the lost strings, and a filter that the short attributes decide. And it read uncached rows one at a time.
A step's refusal was at first final, even if intact peers had only overwritten the row.

**Limit.** The log still waits if the last intact copy is lost between that check and the apply, or if [the accepting node lacks the row](refilling-node-logs-update-of-lost-row.md).

**Cost.** The accepting node of a cluster reads an updated row with records twice: inline if it is cached, and otherwise on another thread, which adds one disk read to the latency. That was not measured.
A single node no longer changes threads for a cached row.

**Test.** `write_of_row_damaged_on_all_replicas.py`, `starting_node_refuses_overwritten_row.py` and `write_needs_no_lost_string.py` in `tests/known_bugs/fixed`. The overlap of the reads has no test in CI. On a file system with 2 ms for each read, a `delete_if` of 1,000 uncached rows exceeded its timeout of 1 s before, and now takes 0.05 s.
