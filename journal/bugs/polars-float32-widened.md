# Bug: a Float32 in a Polars struct was stored as 0.699999988

Found by an independent tester of the clients (a model).

Equality with 0.7 missed the row, and `$lt` deleted it.

**Cause.** `Series.to_list` widens a float, and only types with nanoseconds took the exact conversion.

**Fix.** Narrow floats take it too, at any depth.

**Test.** `test_float32_in_a_polars_struct_becomes_its_shortest_decimal` failed before the fix.
