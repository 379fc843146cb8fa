# Bug 89: the CSV id `17.0` duplicated row `17`

Found by an independent tester of file import (a model). A pandas frame with float ids, imported as Parquet
and then as CSV, gave each row twice.

**Cause.** The id column was always text, so the rule for whole floats never applied.

**Fix.** The id column is numeric if all its cells are whole numbers, R's `1e+05` included. `NaN` in such a
column is a missing id. Converting cell by cell was rejected: it would change `1.0` among section numbers like
`1.10`. `--text-field id` keeps the old ids.

**Test.** `column_of_whole_float_ids_gives_their_digits` failed before the fix. The tester's script passes.
