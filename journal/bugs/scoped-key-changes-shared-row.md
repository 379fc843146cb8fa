# Bug: a scoped key changes a row that other tenants read

Found by an independent tester of the stored keys (a model). An administrator shared a row with `"tenant": ["acme", "globex"]`, and acme's key updated and deleted it.

**Cause.** A write accepted a stored row by the scope's read filter, which any element of a list satisfies.

**Fix.** A scoped write changes only rows that it could have written, with one value for each name of the scope. It is refused if it upserts, updates or deletes another by id,
and `delete_filter` leaves those out. Conditions may still name them. Scopes need cluster version 4, so no released command changes its effect.

**Cost.** One more pass over the attributes of each row that a scoped write changes.

**Test.** `a_scoped_write_changes_no_row_that_other_scopes_share`.
