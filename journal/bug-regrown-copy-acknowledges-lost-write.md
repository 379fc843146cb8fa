# Bug: a copy from between a shrink and a regrowth leads alone while its peers are down

Status: open

Found by an independent tester of the membership fixes (a model). Three nodes shrink to one and grow again at the same
URLs. After a reboot, a copy of the sole voter's disk acknowledges a write that is then lost.

**Cause.** A node [does not wait for seeds that it knows as removed](bug-reboot-after-remove-waits-for-seed.md).

**State.** No fix was tried. `member add` could refuse a removed URL if the smaller membership would become a minority.

**Test.** `tests/known_bugs/timing_dependent/regrown_copy_acknowledges_lost_write.py`, as an expected failure.
