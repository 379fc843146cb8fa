# Bug: `attributes=frame.to_struct()` cut Polars times to microseconds

Found by an independent tester of the clients (a model). A filter kept the nanoseconds, so a delete with `$nin` removed the row that it excluded.

**Cause.** [The earlier fix](polars-struct-loses-nanoseconds.md) covered a Series inside a value. A Series of rows was iterated, which yields Python times.

**Fix.** `write` and `bulk_load` convert such a Series 256 rows at a time. Only fields with nanoseconds are treated specially, so dates and floats are stored as before.

**Test.** `test_polars_attribute_rows_keep_their_nanoseconds` failed before the fix. The tester's script passes.

**Later.** That fix raised `AttributeError` for any Polars `Map` column, as another tester (a model) found before a release. Maps are now converted by their
keys and values. `test_polars_maps_keep_their_values` failed before, and the tester's script passes.

**Cost.** That tester measured 5.5 s in place of 0.4 s to encode 20,000 rows with a list of nanosecond times. Columns without such times are converted as before.
