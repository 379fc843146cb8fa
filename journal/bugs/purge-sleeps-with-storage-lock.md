# Bug: a periodic purge slept while checkpoints waited for it

An independent tester (a model) found it by reading, and a unit test confirmed it.

**Cause.** A purge erases up to 8,192 pages of the record files in one step, under the lock that checkpoints need. It shared the code that writes pages with
checkpoints, and that has a yield point after each MiB. So a periodic purge slept there for the share of maintenance work, which can be an eighth of a core
and is shared with rebuilds. A checkpoint waited for that, and writes of long rows can wait for a checkpoint.

**Fix.** The erasure has no yield point. The purge pays for a step before the next one, without the lock. No other step of a purge or of scrubbing yields under that lock.

**Test.** `erasing_free_space_has_no_yield_point`.

**Cost.** A step runs without a pause, at the priority of maintenance work.

This probably did not cause the [130 s of refused writes](../decisions/system/real-size.md#50m--16-again) at 50M rows, because vectors of 16 dimensions are not in record files. That run was not repeated.
