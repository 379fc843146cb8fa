# Bug: an `.npz` with ids lost the attributes of its metadata file

Found by an independent tester of the import and Python fixes (a model). An archive with an `(n, 1)` float16 array
was also refused.

**Cause.** The fix of bug 88 ignored the file. That of bug 94 made such an array a column, which could not be
float16.

**Fix.** The file is used, and a row whose two ids differ is invalid. Float16 columns are read. An `(n, 1)` array
of an unsupported type is left out with a message.

**Test.** `archive_does_not_take_the_metadata_of_other_rows` and `archive_column_may_be_float16` failed before the
fix. The tester's script passes.
