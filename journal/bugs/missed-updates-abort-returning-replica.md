# Bug: a follower that missed attribute updates aborts at every start

Status: open

Found by an independent tester of the limits (a model), with one update for each of 50,000 rows of 4,096 dimensions.

**Cause.** An update of 30 bytes copies its row's vector to the heap, until the next checkpoint. The state machine applied all committed entries under the lock that a
checkpoint needs, and read its throttle only before them. During the replay of a start, the task that writes checkpoints is not running yet.
If the updates repeat the same rows, there is a second cause: a lagging index kept up to 500,000 expired versions of any size, which no checkpoint writes.

**Partial fix.** While vectors wait for a checkpoint, the state machine applies one entry at a time, starts the checkpoint itself, and observes the throttle between entries.
That alone still aborted on busy cores, where checkpoints and indexes fell behind. So the updates of another node's entries may also copy only a quarter of the free memory
in each second, and at least 16 MiB. A lagging index skips ahead once its expired versions take an eighth of the memory.

**What remains.** With 1,000 rows updated 75 times, or 12,000 rows updated 5 times, the follower now catches up within 1,152 MiB. With the original 50,000 rows, a debug build on busy
cores still aborted once, and then did not catch up in 60 s. That abort was not examined. The suspects are a snapshot that the indexer pins through a long step, which keeps checkpointed vectors
on the heap, and the memory of the index itself.

**Cost.** A replica with little free memory catches up more slowly, pausing for up to 1 s, and its index may serve nothing until it has caught up.

**Test.** `a_checkpoint_starts_within_entries_that_copy_many_vectors`, `copies_take_a_quarter_of_the_free_memory_in_each_window`, `a_lagging_index_skips_ahead_when_few_expired_rows_take_much_memory`.
