# Bug: a purge that timed out on a copy's indexes left its deleted rows

An independent tester of the shard fixes (a model) gave the lead. While a copy took over 45 s to load its indexes, a purge failed without
erasing the deleted rows. No release has the bug.

**Cause.** The [wait for the indexes](purge-fails-while-indexes-load.md) preceded the purge of the rows too.

**Fix.** At the timeout, the purge erases the rows, and then reports the failure.

**Test.** `a_purge_that_times_out_on_the_indexes_still_erases_the_rows` fails without the fix.
