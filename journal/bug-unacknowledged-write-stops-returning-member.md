# Bug: a returning member is stopped for a write that was never acknowledged

Status: open

Found by an independent tester of the membership fixes (a model). After `proceed-without`, it must be emptied by hand.
Under 0.2.0 it rejoins.

**Cause.** The member cannot tell whether its last logged write was acknowledged.

**State.** This is the deliberate cost of the fix for [bug 15](bug-returning-member-loses-last-copy.md).

**Test.** `tests/known_bugs/timing_dependent/unacknowledged_write_stops_returning_member.py`, as an expected failure.
