# Bug: a NumPy date operand missed stored midnights

Found by an independent tester of the import and Python fixes (a model). A delete with `$gt` removed the equal day.

**Cause.** An earlier fix sent the date alone, which sorts before its midnight.

**Fix.** An operand equals both forms, like a float32. So does a date in an Arrow array. Both are stored as
midnights again, as in release 0.2.0: stored as dates, they would have been deleted by `$lt` with an equal
`datetime`. Two tests of the stored text changed accordingly.

**Test.** `test_numpy_date_operand_equals_the_date_and_its_midnight` failed before the fix. The tester's script
passes.
