# Bug 121: a purge succeeded while staged parts kept the deleted rows

**Found by:** An independent tester of the operator's tools (a model).

**How it showed:** After a node was killed in a large write, every manifest held rows of the deleted and purged
collection.

**Cause:** Parts are metadata until their lease ends, and the purge looked only at row files.

**Fix:** If the purged checkpoint has parts from before the purge, it waits for them to go and purges a later
checkpoint. The review of the rejoin code had also found that purged files could return after a power loss: removals of
row files and quarantines, the move into a quarantine, and an existing data directory are now synchronized.

**Costs and limits:** Such a purge takes up to 30 s longer.

**Tests:** `a_purge_waits_until_the_parts_of_an_abandoned_write_have_left_the_files` and
`an_existing_directory_and_the_removals_of_a_purge_are_made_durable` fail without the fixes. Both scripts pass. The
quarantine syncs have no test, and no power loss was simulated.
