# Bug: `backup --resume` completed a damaged `.partial` file

Suspected by an independent tester of the operator's tools (a model), and confirmed by a test. The command exited with 0, and `restore` called the backup corrupt.

**Cause.** Only the length of the file was compared with the saved state.

**Fix.** Its frames are verified up to the saved length and checksum. If they differ, the backup says so and starts again. S3 checks the parts of an upload by their ETags.

**Costs.** A resumed backup first reads what it has written.

**Test.** `resumed_backup_does_not_keep_a_damaged_partial_file` failed before the fix.
