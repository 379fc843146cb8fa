# Bug: after a recovery under a fast clock, two branches shared an epoch

Found by an independent tester of recovery (a model). The token of a lost delete was accepted, and the read returned the row.

**Cause.** The epoch was the maximum of the Unix time and the highest known epoch plus 1. While that epoch was in the future,
the clock had no effect.

**Fix.** The epoch is the Unix time plus as many periods of 2^20 seconds as it takes to exceed the highest known one. Two
recoveries collide only if their clocks are a whole number of periods, about 12 days each, apart to the second.

**Cost.** A recovery uses up at most one period, of over 2,000 that remain. Without a free number, the command is refused.

**Test.** `branches_of_an_epoch_from_a_fast_clock_have_distinct_numbers`.
