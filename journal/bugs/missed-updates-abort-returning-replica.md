# Bug: a follower that missed attribute updates aborts at every start

Found by an independent tester of the limits (a model), with one update for each of 50,000 rows of 4,096 dimensions.

**Cause.** An update of 30 bytes copies its row's vector to the heap, until the next checkpoint. The state machine applied all committed entries under the lock that a
checkpoint needs, and read its throttle only before them. During the replay of a start, the task that writes checkpoints is not running yet.

**Fix.** While vectors wait for a checkpoint, the state machine applies one entry at a time, starts the checkpoint itself, and observes the throttle between entries.

**Cost.** Such a replica catches up at the speed of its disk.

**Test.** `a_checkpoint_starts_within_entries_that_copy_many_vectors`.
