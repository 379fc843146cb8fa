# Bug: `restore --collection` refused a collection that only a later segment had

Found by an independent tester of the operator's tools (a model).

**Cause.** The names were checked against every segment of a resumed backup.

**Fix.** They are checked against the last: before the upload for a file, and before the commit for a stream.

**Test.** The new steps of `a_piped_backup_continues_after_its_node_was_killed` failed before the fix.
