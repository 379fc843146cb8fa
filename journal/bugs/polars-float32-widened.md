# Bug: a Float32 in a Polars struct was stored as 0.699999988

Found by an independent tester of the clients (a model).

Equality with 0.7 missed the row, and `$lt` deleted it.

**Cause.** `Series.to_list` widens a float, and only types with nanoseconds took the exact conversion.

**Fix.** Narrow floats take it too, at any depth.

**Test.** `test_float32_in_a_polars_struct_becomes_its_shortest_decimal` failed before the fix.

**Later.** A tester of the fix (a model) found the same for Arrow structs, also in pandas, and that the exact conversion was 40 times slower for lists. One function per library now
derives a converter from the column's type. `test_float32_in_an_arrow_struct_becomes_its_shortest_decimal` failed before that.
