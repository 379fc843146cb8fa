# Bug: recovered entries replaced the last copy of an acknowledged write

Found by an independent tester of the rejoin fixes (a model). `proceed-without` recovered a deposed leader's uncommitted entries. They
replaced a write that only the missing member had, and that member voted again.

**Cause.** The member took the epoch from the conflicting entry, which was older than the recovery.

**Fix.** It takes the epoch from the leader's term.

**Test.** `recovered_entries_do_not_replace_the_last_copy_of_a_write` failed 4 of 4 runs before the fix. The script passes.
