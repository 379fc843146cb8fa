# Bug: if no seed names a replacement, one old disk revives the old membership

Status: open

Found by an independent tester of the membership fixes (a model). r2 is down while r3 replaces r1. After a reboot of
all, r0 starts from an older copy, the retired r1 starts empty, and r3 stays down. They acknowledge a write, and a
strong count is 2 instead of 101.

**Cause.** No running node knows r3's URL, and the emptied r1 reports as a member. A replacement checks no seeds.

**State.** No fix was tried. The three cannot be told from a cluster that never changed, so the command must prevent the
state: it could refuse until enough voters' seeds name the new node.

**Test.** `tests/known_bugs/timing_dependent/unnamed_replacement_loses_writes.py`, as an expected failure.
