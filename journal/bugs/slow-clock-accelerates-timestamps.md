# Bug: after a corrected clock jump, a tie between two clocks accelerates commit timestamps

Status: fixed

Found by an independent tester of the clock fixes (a model). All clocks jumped 10 minutes ahead and were corrected. Then one member stopped, and the other two
restarted, one 5 minutes behind. Commit timestamps advanced at over 100 times real time. Requests succeeded, and no wrong answer was seen.
Release 0.2.0 refuses these writes.

**Cause.** The leader proposes the slow clock, and [the other one for an entry whose `request_id` needs it](one-slow-clock-refuses-writes.md).
The store counts each step ahead as 2 s of elapsed time, and adds that to timestamps that lead both clocks.

**Fix.** From cluster version 4, a step of over 2 s counts as no time. The 2 s had let a successor [pass unreplicated entries](slow-clock-validates-lost-tokens.md),
which nothing needs since [tokens carry the term](../decisions/log/token-terms.md). Keeping the selected clock for the term was rejected: it would still
alternate between clients on both clocks.

**Safety.** The rule applies only while timestamps lead the clock. They still rise in log order, and only advance more slowly, toward the clock.
Request ids expire by the clock and by the dropped ranges, which are unchanged. All replicas switch at the entry that raises the version.

**Cost.** In the script nearly every entry changes the clock, so timestamps advance at 0.00 times real time, until the fault ends or the clock has caught up.

**Test.** `changes_between_two_clocks_add_time_only_below_version_4`, and on a store `alternating_clocks_accelerate_timestamps_only_below_version_4`.
