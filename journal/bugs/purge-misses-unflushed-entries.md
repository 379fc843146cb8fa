# Bug: a purge missed entries that a follower had not flushed

**Found by:** An independent tester (a model).

**How it showed:** A follower with slow syncs reported success, and then had the deleted row in its new log segment.

**Cause:** It had applied the entries before its flush, which came after the segment was sealed.

**Fix:** The log flushes before it seals.

**Tests:** `the_sealed_segments_hold_all_entries_that_were_appended_before` failed before the fix. The script passes.
