# Bug: Parquet names that sort by time as text were reordered

Found by an independent tester of the import and Python fixes (a model). An older row won with dates of two
precisions, and with base-36 times.

**Cause.** All digits were integers, unless a word looked like a UUID or a ULID.

**Fix.** Identifiers are no longer detected. Names compare as text, and only counters after the same prefix compare
by value. Digits before a letter are no counter, so names of a fixed width keep their order in any alphabet. Nor
are integers that all have 8 or more digits. A refusal of directories whose two orders differ was rejected, because
most with random names do.

Names still cannot always decide: `202603`, `20260315` and `202604` are read as counters. The manual states the
rule.

**Test.** `files_of_a_directory_are_read_in_numeric_order` failed before the fix. The tester's script passes.
