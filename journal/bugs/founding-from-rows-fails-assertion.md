# Bug: founding a cluster from restored rows could fail a debug assertion of Raft

Found by a developer (a model) in the output of `restored_rows_found_a_new_cluster`. With 16 processes on one core, 24 of 108 runs
printed `invalid state: expect: self.snapshot.submitted() <= self.apply_progress.submitted()`. The test passed, because Raft was about to restart.

**Cause.** The retention task saw the founder's new checkpoint before that restart, and reported it to a Raft instance with an empty log.

**Fix.** The task reports only a checkpoint that the running instance knows to be committed.

**Test.** None is deterministic. After the fix, none of 98 such runs printed the message.
