# Bug: a Polars Series lost its nanoseconds

Found by an independent tester of the import and Python fixes (a model). A delete with `$nin` removed the rows that
it excluded.

**Cause.** `to_list` keeps the time zone, but has only microseconds.

**Fix.** The fraction comes from the Series' NumPy form. Polars is now a development dependency.

**Test.** `test_polars_series_keeps_its_nanoseconds` failed before the fix. The tester's script passes.

**Limit.** Polars values of the type `Time`, and times in a `Struct`, are still cut to microseconds.
