# Bug 85: concurrent `.npy` imports overwrote each other's rows

Found by an independent tester of the documented limitations (a model). Both commands exited with 0, and one
file's 2,000 rows were gone.

**Cause.** Rows with generated ids were compared with the stored ones and then written without a condition. A
new collection was not compared at all.

**Fix.** Each such row is written on the condition that its id is absent. After a refusal the batch is
compared again: equal rows are dropped from it, and a different one stops the import. The comparison before
each chunk stays, so that a refused file leaves no later batches behind.

The suggested `--first-id` was the row count, which is taken after deletes. It is now the largest numeric id
plus one, which costs a scan on this error path.

Importing 500,000 rows of 64 dimensions on a busy machine took 4.6, 2.4 and 2.6 s, against 11.2, 2.3 and 3.0 s
with the command of 0.2.0.

**Test.** `row_numbers_do_not_overwrite_a_concurrent_import` and
`suggested_first_id_follows_the_largest_stored_number` failed before the fix. The tester's script passes.
