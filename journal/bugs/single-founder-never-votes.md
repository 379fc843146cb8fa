# Bug: a new single node occasionally never finished its start

Found by a developer (a model) in repeated runs of the command tests. A node founded its cluster and led it, but was not a ready voter after 90 s.

**Cause.** Admission read the end of the log after the founding. If the new leader had already appended an entry, the directory looked
like an older copy, so admission tried to skip terms, which never succeeded on a running leader.

**Fix.** Admission reads the end of the log before the founding.

**Test.** `a_single_founder_votes_in_the_first_term`. It failed before the fix only with a temporary delay of 100 ms after the founding,
and passes with the fix and that delay. Without the delay, 240 foundings did not hit the race.
