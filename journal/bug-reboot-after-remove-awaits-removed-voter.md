# Bug: members that reboot just after a removal wait for the removed node

Status: open

Found by an independent tester of forced recovery (a model). The window is about 0.5 s, and `proceed-without` recovers.
Release 0.2.0 passes.

**Cause.** The commit position is stored only with the next frame, so the removal looks uncommitted.

**State.** No fix was tried. The command could commit one more entry before it returns.

**Test.** `tests/known_bugs/timing_dependent/reboot_after_remove_awaits_removed_voter.py`, as an expected failure.
