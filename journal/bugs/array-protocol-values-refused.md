# Bug: Polars series and tables were refused as values

Found by an independent tester of the import and Python fixes (a model). Nested Arrow float32 lists also became
0.699999988079071 instead of 0.7.

**Cause.** The fix of bug 107 relied on `tolist` and `to_pylist`. Some arrays lack them, and they widen floats.

**Fix.** Values come from the list method of an array if it has one, and otherwise from NumPy. Float32 values and
dates come from NumPy at any depth. A table is converted by column, so its integers stay exact.

**Test.** Its cases of `test_container_keeps_its_values` failed before the fix. The tester's script passes.
