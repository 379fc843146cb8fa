# Bug: Arrow and masked arrays lost time zones and nulls

Found by an independent tester (a model). `$nin` deleted the rows that it listed.

**Cause.** Every array passed through `np.asarray`.

**Fix.** Arrow values come from `to_pylist`. Nulls and masked values are treated like NaN: null in attributes, and
refused in filters. A masked vector component is refused.

**Test.** Its cases of `test_value_reads_back_equal_and_matches`, and `test_masked_vector_component_is_refused`,
failed before the fix. The tester's script passes.
