# Bug: an Arrow `date64` operand missed stored midnights

Found by an independent tester of the import and Python fixes (a model). A delete with `$nin` removed the rows that
it excluded.

**Cause.** Its NumPy form has the unit `ms`, so it was not recognized as a date.

**Fix.** A date whose NumPy form is a `datetime64` gets the unit `D`, in attributes too.

**Test.** `test_arrow_date64_is_encoded_like_a_numpy_date` failed before the fix. The tester's script passes.
