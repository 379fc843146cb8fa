# Bug 82: a small collection was no longer scanned exactly after an overwrite

Found by an independent tester of queries (a model).

**Cause.** Its size was taken from the slots, which count old versions and never shrink.

**Fix.** It is taken from the live rows. If under a sixteenth of the slots are live, an exact scan lists them from the attribute index. The script passes.

**Cost.** The scan can pass over up to 16 slots for each row.

**Test.** `a_small_collection_is_scanned_exactly_after_overwrites_and_deletes`, which failed before.
