# Three tests that failed under overload

Each failed once or twice on a heavily overloaded machine. A developer (a model) looked for the causes, and found each in the test.
[Other intermittent tests](intermittent-tests.md) have their own entry.

## `a_single_node_with_a_load_mismatch_serves_no_read_until_its_rows_are_accepted`

The node stayed divergent after the removal of its marker.

**Cause.** The test's wait accepted any status, even that of a node that was still loading. Such a node refuses every read, so the checks passed without testing anything, and
SIGTERM then ended it without a checkpoint. After two such starts the checkpoint still had the old checksum, and the third start rightly found the mismatch again.

**Change.** Each start waits until the state is `divergent` and the node has applied a new entry, which is what makes a shutdown write a checkpoint.
With one of the first ten flushes of each process delayed by 0.9 s, the old test failed in 9 of 10 runs: 4 in this way, and 5 because no marker existed yet. The new one passed all 10.

An operator who stops a node that early sees the same: it stays divergent, and the steps must be repeated.

## `a_state_transfer_restores_an_old_row_that_the_receiver_has_lost`

The row was restored, but the state never became `Consistent`.

**Cause.** A node can log entries between its final checkpoint and its stop. The damaged node replayed them, and so had a checksum that its peers still remembered. Its first
comparison preceded the slow transfer, and proved it divergent. That verdict is final by design: a real node is then rebuilt, but the log's harness rebuilds none.

**Change.** The peers restart before the damaged node does, so they have no checksum of those entries. The assertions are the same, and the transfer still tries a difference before it replaces all rows.
With a forced replay and a transfer delayed by 3 s, the test failed in the same way without these restarts, and passed with them.

## `an_update_of_rows_with_many_values_fits_under_an_rlimit`

Every attempt of the update exceeded the default `timeout_ms` of 5 s.

**Cause.** By its estimated cost the update is prepared in about 100 steps, and each waits for a flush and for several threads. So 50 ms for each step is too slow, and
[a saturated disk](changed-tests.md#a-purge-on-a-saturated-disk) takes longer for one flush. The failed runs did not record whether the disk or the CPU was the limit.

It has not become slower. These are release builds, with the same rows and limit, on two cores:

| Build | CPU time of `log-apply` | Elapsed | Elapsed beside 8 busy loops |
|---|---|---|---|
| The release candidate | 0.22 s | 0.46 s | 1.22 s |
| After the fixes to staged writes | 0.22 s | 0.39 s | 1.13 s |

**Change.** An earlier change gave the update 30 s, which left its cost almost unchecked. The limit of 5 s now applies to the CPU time of the threads that apply the log, including the load of the rows.
That was 440 to 470 ms in 20 runs on oversubscribed cores.
