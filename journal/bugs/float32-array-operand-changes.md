# Bug: a float32 array operand got extra elements

Found by an independent tester of the import and Python fixes (a model). A delete with `$ne` removed the row that
it excluded.

**Cause.** The fix of bug 105 put both forms of a float32 into every list.

**Fix.** Only `$in` and `$nin` get both forms of each element. An array operand becomes two arrays, all shortest
and all exact, in `$or` or `$and` clauses. That adds two levels to the filter. A stored array that mixes the forms
does not match.

**Test.** `test_array_operand_matches_both_stored_forms` failed before the fix. The tester's script passes.
