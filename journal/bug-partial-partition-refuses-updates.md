# Bug: a follower that reaches only the leader delays or refuses large updates

Status: open

Found by an independent tester of the store fixes (a model). With five voters, each takes 2 s, and concurrent ones time
out. Release 0.2.0 passes.

**Cause.** The receiving node asks the voters for their free memory over its own connections, while it holds the
collection's lock.

**State.** No fix was tried. The leader could ask while it handles `MeasureRows`.

**Test.** `tests/known_bugs/timing_dependent/partial_partition_refuses_updates.py`, as an expected failure.
