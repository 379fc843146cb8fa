# Bug: equality with a float32 array counts as two conditions

Status: open

Found by an independent tester of the import and Python fixes (a model). An `$or` of 600 such equalities is refused
for exceeding 1,024 conditions. Release 0.2.0 accepted it.

**Cause.** The Python client sends one condition for each stored form. With one form, a delete [can remove rows
that it excludes](bug-float32-array-operand-changes.md). Counting both as one in the server
[stopped all replicas](bug-array-delete-filter-stops-all-replicas.md), and was undone. The refusal changes nothing, and the manual states the count.

**Expected failure.** `tests/known_bugs/deterministic/array_operands_exceed_condition_limit.py`.
