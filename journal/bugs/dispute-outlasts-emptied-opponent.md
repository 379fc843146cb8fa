# Bug: a dispute can outlast the emptying of the wrong replica

Found by an independent tester of the store fixes (a model), as a timeout of `a_dispute_outlasts_silence_and_a_restart_and_ends_when_a_disk_is_emptied`.
It recurred in 1 of 72 runs under load. The intact replica refused every checkpoint, so nothing committed.

**Cause.** Between two comparisons, the emptied replica copied the log of a lagging one. It then counted as emptied only
if that log ended before the first differing sample, and here it ended just after it.

**Fix.** From the comparison that starts a dispute on, a node records how far its opponent has committed and applied.
A log that ends before that, with older rows, is no longer the disputed one.

That rule caused [another bug](shortened-log-ends-dispute.md), whose fix replaced it.

**Test.** `a_dispute_ends_when_the_emptied_opponent_has_copied_entries_past_its_start`.
