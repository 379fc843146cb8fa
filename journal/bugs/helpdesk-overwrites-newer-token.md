# Bug 104: the help-desk example overwrote a newer token

Found by an independent tester of the clients (a model). After a search overlapped a delete, the next search showed
the deleted note.

**Cause.** Each command wrote its own token over the file.

**Fix.** It merges with the file under a lock, and replaces the file atomically. Only a new session replaces
another cluster's token. The lock is `flock`, so the example needs Unix.

**Test.** `test_command_keeps_a_newer_token_of_its_cluster` failed before the fix. The tester's script passes.
