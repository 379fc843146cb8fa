# Bug: after a corrected clock jump, a tie between two clocks accelerates commit timestamps

Status: open

Found by an independent tester of the clock fixes (a model). All clocks jumped 10 minutes ahead and were corrected. Then one member stopped, and the other two
restarted, one 5 minutes behind. Commit timestamps advanced at over 100 times real time. Requests succeeded, and no wrong answer was seen.
Release 0.2.0 refuses these writes.

**Cause.** The leader proposes the slow clock, and [the other one for an entry whose `request_id` needs it](bug-one-slow-clock-refuses-writes.md).
The store counts each step ahead as 2 s of elapsed time, and adds that to timestamps that lead both clocks.

**Why it is open.** No fix was tried. Keeping the selected clock for the term would still alternate between clients on both clocks. Counting no time for a large step
would remove the 2 s by which a successor [passes unreplicated entries](bug-slow-clock-validates-lost-tokens.md). A full fix needs the entry to tell a change of clocks from an outage.

**Test.** `tests/known_bugs/timing_dependent/slow_clock_accelerates_timestamps.py`, as an expected failure.
