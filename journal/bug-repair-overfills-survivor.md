# Bug: a repair takes a surviving index node past its memory limit

Status: open

Found by an independent tester of the sharding fixes (a model). It reached 107% of an injected limit, and writes were
refused, as in 0.2.0.

**Cause.** A repair's estimate omits the attribute index.

**State.** Counting that index [blocked repairs](bug-array-estimate-blocks-repair.md), and was undone. Counting it only
where a node's report confirms it was not tried.

**Test.** `tests/known_bugs/timing_dependent/repair_overfills_survivor.py`, as an expected failure.
