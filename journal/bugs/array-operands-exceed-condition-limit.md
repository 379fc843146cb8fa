# Bug: equality with a float32 array counts as two conditions

Found by an independent tester of the import and Python fixes (a model). An `$or` of 600 such equalities is refused
for exceeding 1,024 conditions. Release 0.2.0 accepted it.

**Cause.** The Python client sends one condition for each stored form. With one form, a delete [can remove rows
that it excludes](float32-array-operand-changes.md). Counting both as one in the server
[stopped all replicas](array-delete-filter-stops-all-replicas.md), and was undone.
The client cannot merge them, since no operator takes two arrays.

**Fix.** From cluster version 3, two array equalities count as one condition. Unlike in the first attempt, the store
parses a delete at version 3 too, and at an earlier version the node refuses a delete that exceeds the old count.

**Cost.** A filter can hold twice as many array comparisons. Until an upgrade ends, such a filter can still be refused.

**Tests.** `filters_with_two_forms_of_1024_arrays_select_and_delete_rows`, and
`a_delete_beyond_the_condition_limit_of_an_old_replica_is_refused`, whose cluster lost its leader without the node's check.
