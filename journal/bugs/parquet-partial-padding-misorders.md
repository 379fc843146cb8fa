# Bug: some Parquet file names are read in neither text nor numeric order

Found by an independent tester of the import fixes (a model). Beside `part-10`, `part-2b` follows `part-3`, so an older
row wins. Release 0.2.0 passes.

**Cause.** Only some of the integers after one prefix are padded.

**Fix.** All integers after one prefix are counters, or none is. Words with letters are identifiers if they have one width or one of them is
long. The fraction of a time like `20260301T100000.5` is no counter.

**Test.** `files_of_a_directory_are_read_in_numeric_order` failed before the fix. The tester's script passes.
