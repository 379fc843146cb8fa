# Bug: one name with a long suffix put all counters in text order

Found by an independent tester of the import fixes (a model). Beside `part-3backfill`, `part-10` preceded `part-2`, as in 0.2.0.

**Cause.** [One long word](parquet-partial-padding-misorders.md) made all words after its prefix identifiers.

**Fix.** Short plain integers of different widths show that the prefix has counters.

**Test.** `files_of_a_directory_are_read_in_numeric_order` failed before the fix. The tester's script passes.
