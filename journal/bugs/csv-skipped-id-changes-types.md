# Bug: a row that was skipped for its id changed column types

Found by an independent tester of the import and Python fixes (a model). A boolean was stored as `"True"`.

**Cause.** The first pass read ids as text, in which `NA` is valid.

**Fix.** If the ids are floats, or numbers with a missing marker, the columns are profiled again with that type.
Such files cost a third pass.

**Test.** `invalid_row_does_not_change_the_column_types` failed before the fix. The tester's script passes.
