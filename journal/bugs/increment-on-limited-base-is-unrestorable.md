# Bug: an increment on a scoped key's backup verifies, but cannot be restored

Found by an independent tester of backups (a model), who continued such a chain with an unrestricted key.

**Cause.** A backup did not record its key's scope, so the increment took the base for complete. For the same reason, `restore --replace` deleted the rows of other scopes.

**Fix.** The header has the scope. `--base`, `--resume` and a continued backup require the same one, and `restore --replace` refuses a backup that has one.

**Cost.** None.

**Test.** `a_backup_by_a_scoped_key_is_no_base_for_another_scope_and_replaces_nothing`.
