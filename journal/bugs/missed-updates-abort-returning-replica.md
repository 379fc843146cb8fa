# Bug: a follower that missed attribute updates aborts at every start

Found by an independent tester of the limits (a model), with one update for each of 50,000 rows of 4,096 dimensions.

**Cause.** An update of 30 bytes copies its row's vector to the heap, until the next checkpoint. The state machine applied all committed entries under the lock that a
checkpoint needs, and read its throttle only before them. During the replay of a start, the task that writes checkpoints is not running yet.
The throttle also began only at 128 MiB, besides the rows of the running checkpoint, and never stopped the writer. A state transfer held up to twice 128 MiB in the same way.
If the updates repeat the same rows, there is another cause: a lagging index kept up to 500,000 expired versions of any size, which no checkpoint writes.

**Fix.** While vectors wait for a checkpoint, the state machine applies one entry at a time, and starts the checkpoint itself.
Unsaved long values may take an eighth of the free memory, and at least 8 MiB. A checkpoint is due at half of that, and at the limit the writer waits for the running one.
That holds for the log, for state transfers and for the copies of shards.

The updates of another node's entries may also copy only a quarter of the free memory in each second, and at least 16 MiB. A lagging index skips ahead once its expired
versions take an eighth of the memory.

**Result.** The original case caught up without an abort, in one run on busy cores. An emptied node with a declared limit of 400 MiB that received 118,000 rows of 768 dimensions
peaked at 333 and 417 MiB before (release build), and at 162 and 179 MiB after (debug build).

**Limit.** One write is applied whole, so a replica needs the memory for the largest one.

**Cost.** With under 1 GiB free, a node writes smaller checkpoints, and its writes can wait for the disk. Its index may serve nothing until it has caught up.

**Test.** `little_free_memory_makes_a_checkpoint_due_and_the_writer_wait_for_the_running_one`, `a_checkpoint_starts_within_entries_that_copy_many_vectors`,
`copies_take_a_quarter_of_the_free_memory_in_each_window`, `a_lagging_index_skips_ahead_when_few_expired_rows_take_much_memory`.
