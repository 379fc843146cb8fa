# Bug: restoring one collection took an alias from another

Found by an independent tester of the operator's tools (a model).

After a switch of models, restoring only the old collection made applications search its old rows.

**Cause.** The command sent every alias that the collection had in the backup.

**Fix.** With `--collection`, an alias that now denotes a collection outside the restore stays there, and the command says so. A full restore still returns the aliases to the backup's state.

**Test.** `restore_of_one_collection_leaves_the_alias_of_another` failed before the fix.
