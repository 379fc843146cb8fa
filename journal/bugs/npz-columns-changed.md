# Bug 94: `.npz` dates became integers, and `(n, 1)` arrays were dropped

Found by an independent tester of file import (a model). NaT was stored as -2^63, and ids of shape `(2, 1)`
gave way to row numbers.

**Cause.** `npyz` reads times as `i64`, and only the shape `(n,)` counted as a column.

**Fix.** Times and durations become ISO 8601 as in Parquet, and NaT is absent. Axes of length 1 are ignored.
Any other array is named on standard error; refusing it would exclude archives with `train` and `test`
matrices.

**Test.** `archive_times_become_iso_8601_and_nat_is_absent`, `archive_column_may_have_axes_of_length_one` and
`float32_id_of_an_archive_keeps_its_digits` failed before the fix. The tester's script passes.
