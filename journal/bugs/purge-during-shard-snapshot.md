# Bug: a purge succeeded in the middle of a shard copy's snapshot

**Found by:** An independent tester (a model).

**How it showed:** The index node reported success with the deleted attributes in its row files.

**Cause:** A snapshot advances the applied timestamp page by page, but applies its deletes only at its end.

**Fix:** The copy purges again through the timestamp of its snapshot, if that is later.

**Tests:** `a_purge_waits_for_the_deletes_at_the_end_of_a_snapshot` failed before the fix. The script passes.
