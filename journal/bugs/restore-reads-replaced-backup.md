# Bug: `backup --overwrite` during a restore put rows into other collections

Found by an independent tester of the operator's tools (a model). Each of 300 collections got the next one's
rows, with exit status 0.

**Cause.** The second pass opened the path again, and mapped its rows through the header of the first file.

**Fix.** The file is opened for both passes at the start, and the two headers must be equal. Comparing them
only after the upload was tried first; it would fail every restore that overlaps a scheduled backup.

**Test.** `restore_reads_the_verified_backup_after_its_path_was_replaced` failed before the fix. The tester's
script passes.
