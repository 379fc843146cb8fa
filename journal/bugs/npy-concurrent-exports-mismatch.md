# Bug 87: two concurrent `.npy` exports left a mismatched pair

Found by an independent tester of file import (a model). It happened in 98 of 5,133 rounds.

**Cause.** The four renames of two commands interleaved.

**Fix.** The renames and every rollback hold an exclusive `flock` on the output directory. Under it, an export
first rolls back what killed commands left. The lock may not exclude other hosts of a network file system, and
an export waits, with a message, while another program holds it.

A known lead is fixed too: the cleanup rolled back a completed export whose array had been moved away. It now
does so only while the new array is still staged.

**Test.** `concurrent_commands_leave_the_pair_of_one`,
`pair_that_a_killed_command_moved_aside_counts_as_existing` and
`complete_pair_is_not_rolled_back_after_its_array_was_moved` failed before the fix. The tester's script
passes.

**Later.** The lock [moved to a file of its own](npy-export-deadlocks-under-flock.md).
