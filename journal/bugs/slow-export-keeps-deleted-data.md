# Bug 122: a slow export kept deleted data of all collections past the retention

**Found by:** An independent tester who reproduced what the documents admitted (a model).

**How it showed:** With a retention of 20 s, deleted rows of two collections were on disk after 80 s.

**Cause:** The purge waited for the oldest reader of the whole store, although readers get only long vectors from the
files.

**Fix:** It waits for each collection by itself, and not at all for those of up to 256 dimensions. The snapshot of an
export is restricted to its collection.

**Costs and limits:** A dump still delays the purge of its own collections with long vectors, as the manual says. Ending
it instead would make a backup that takes longer than the retention impossible.

**Tests:** `a_purge_does_not_wait_for_readers_of_rows_that_are_in_memory` failed before the fix;
`a_purge_does_not_wait_for_the_reader_of_another_collection` covers the restriction. The script passes.
