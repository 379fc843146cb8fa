# Bug: partitions of equal size all got the same ids

Found by an independent tester of file import (a model). 12 rows were stored as 4, with exit status 0.

**Cause.** Arrow copies the first frame's range index into every file, and a range as long as its file was
trusted.

**Fix.** A directory in which two files have the same named range index is refused. Files that the command
names one by one may be revisions of the same rows, so they are not compared.

**Test.** `range_index_that_several_files_of_a_directory_repeat_is_refused` failed before the fix. The
tester's script passes. It sees the refusal.

**Later.** [All files of a command are compared](parquet-glob-repeats-range-index.md), but only if the index is
the id.
