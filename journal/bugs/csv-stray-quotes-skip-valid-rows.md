# Bug: `--skip-invalid` skipped 889 valid rows between two stray quotes as one

Found by an independent tester of the import fixes (a model). The command exited with 0.

**Cause.** The check for merged rows took the dimension from the merged record, and so ran only if that was valid.

**Fix.** An invalid record is checked too, with vectors of any dimension.

**Test.** The last case of `stray_quote_is_refused_with_its_line` failed before the fix. The tester's script passes.
