# Bug: one slow clock and a restart made the tokens of lost writes valid

Found by an independent tester of the log fixes (a model). A leader died with an unreplicated entry, and its two followers restarted, one with a
clock 2 to 10 s slow. After `proceed-without` recovered that leader's log, about 75 of 175 tokens of lost writes were accepted. Release 0.2.0 has the bug too.

**Cause.** Of two known clocks a leader takes the earlier. Its timestamps then continued from the last replicated entry, below the unreplicated one.

**Fix.** If a later clock could be the median, a new leader first commits an empty entry, to learn the log's last timestamp. A second one moves
the timestamps to that clock, but by at most 2 s, because it may be the wrong one. That covers a predecessor whose replication was up to 2 s behind;
[a longer stall remained open](stalled-leader-validates-lost-tokens.md).

**Cost.** While the running voters' clocks differ by over 250 ms with no majority, a failover takes two more commits and can move timestamps 2 s ahead.

**Tests.** `a_slow_clock_after_a_restart_does_not_validate_lost_tokens`, `a_term_starts_at_a_later_median_only_within_a_bounded_step`.

[The term in tokens](../decisions/log/token-terms.md) has since replaced this rule for clocks, and its unit test.
