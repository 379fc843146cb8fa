# Bug: a `.npy` export under `flock DIRECTORY` never ended

Found by an independent tester of the import and Python fixes (a model). It waited for a lock that its own job
held.

**Cause.** The fix of bug 87 locked the user's directory.

**Fix.** The lock is on `.tidegate-output.lock`. Its holder removes it, so a command checks after locking that the
path still names its file.

**Test.** `lock_on_the_output_directory_blocks_neither_cleanup_nor_commit` failed before the fix. The tester's
script passes.
