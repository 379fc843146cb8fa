# Bug: equality with a float32 array counts as two conditions

Found by an independent tester of the import and Python fixes (a model). An `$or` of 600 such equalities is refused
for exceeding 1,024 conditions. Release 0.2.0 accepted it.

**Cause.** The Python client sends one condition for each stored form. With one form, a delete [can remove rows
that it excludes](bug-float32-array-operand-changes.md).

**Fix.** From cluster version 3, two equalities with an array count as one condition. Such a filter can cost twice as much for each row.

**Test.** `two_array_equalities_count_as_one_condition_from_version_3` failed before the fix. The tester's script passes.
