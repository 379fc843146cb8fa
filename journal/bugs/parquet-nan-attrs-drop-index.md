# Bug: NaN in `DataFrame.attrs` dropped a named range index

Found by an independent tester of the clients (a model). The import exited with 0, and no row had the attribute.

**Cause.** Python writes a bare `NaN` into the metadata, which then did not parse as JSON and counted as absent.

**Fix.** NaN and infinities are read as null.

**Test.** `range_index_is_kept_beside_metadata_that_is_not_finite` failed before the fix. The tester's script passes.
