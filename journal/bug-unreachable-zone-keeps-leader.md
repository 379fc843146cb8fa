# Bug: a leader that only a minority can connect to keeps leading

Status: open

Found by an independent tester of the store fixes (a model). Three of five nodes commit no write.

**Cause.** [The handover](bug-unreachable-leader-keeps-leading.md) needs silence from all peers.

**State.** No fix was tried. It should count the voters that send pings.

**Test.** `tests/known_bugs/timing_dependent/unreachable_zone_keeps_leader.py`, as an expected failure.
